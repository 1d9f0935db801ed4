# One rate for each link

**Decision.** A link has one rate, decided by its site's lead from all its lanes' reports. Lanes count and pace, and hold no
opinion of the link. Padding comes from one budget, 2.8% of the site's recent work; only a new link's first probes,
and those of a link believed slower than 1 Mbit/s, go beyond it. [figures.md](figures.md) has the timed runs.

## The problem

Each lane had its own control, so twenty lanes of one link were twenty senders that had to hear each other, be fair to each other and
be added up. Our benchmark had one or two lanes a link and plain queues, and hid what that cost. On 144 virtual machines the main job
had gone from 2.9 s to 3.9 s, and sent 2.4 times the bytes that it needs.

We first counted bytes by purpose, and gave the simulator buckets, unequal routes and weak machines (bbd858d). It then showed the flood
with no change to the product: wide `policed.json` took 9.9 s and 4.3 times the bytes, of which 1.45 was padding and 1.45 repairs.

## The race

On the corpus's seeds 0 to 139, which we tuned on. Time is over the floor, and the values are sent raw, so bytes cannot be under about 1.1.

| | time: median, worst tenth, mean | bytes | tenants keep |
| --- | --- | --- | --- |
| each lane its own control | 1.55, 2.47, 1.69 | 1.94, 4.74, 2.47 | 0.49, 0.14 |
| one rate | 1.39, 1.80, 1.45 | 1.25, 1.51, 1.30 | 0.55, 0.23 |

The other runner was subtraction alone (492fbbe): no probe after a slump, and only a lane's first four. On 43 of the 140 networks its
hosts never became ready, and we did not find out why. On the other 97 its means were 1.52 for time and 1.43 for bytes, where the old code
had 1.54 and 1.82, and one rate 1.43 and 1.27. So subtraction removes most of the waste, and little of the time.

## How it works

Lanes count their packets in slots of 25 ms, by the time of sending on the lead's clock, and report finished slots with every row. A slot
of the whole link is then a sum, and no lane's estimate is ever added to another's. The answer goes out in the bulletin. The lead costs
about two slots of delay, which is small beside a round trip. A new lead starts from the table, and meanwhile lanes keep their last pace.

A bucket is a negative queue. What a link passes beyond its capacity before it first fills is its bucket, and is not taken for capacity.

## What we got wrong

- **"With real chunks to measure by, no probe is needed before a step."** Without one, simulated wide `larkspur.json` took 2.95 s. Told the true
  capacities just before each step it took 2.51 s, but told them a round trip into the step, 2.79 s: most slices have their trees by then.
  Wider or narrower windows gained nothing. So the lead learns the gap between steps, and sends 13 ms of padding just before the next. That gave 2.54 s.
- **"A trunk should narrow slowly."** That was for lanes which had to learn. A chunk crosses one lane, so on a link that has slumped to a
  tenth, sixteen slow lanes each hold it for a long time. Letting the width follow the capacity took wide `crowded.json` from 4.7 s to 3.8.
- **"Of the lanes' delays, the least is the truest,"** since a stalled machine only adds to one. The simulator agreed. But the virtual machines'
  links give each machine a queue of its own, so an idle lane's ping always met none. The lead saw a queue that jumped between 0 and 50 ms, took
  it for tenants, and lost up to 35%. A slot now has the delay of its median byte.
- **"A probe of 50 ms shows the capacity."** Those links let every machine send at the whole link's rate for its first 50 ms or so, which we
  found with a plain UDP sender. With 16 lanes a link of 62 MB/s measured 440, and before the next step 706. We had a rule that a bucket stops
  probes, but it looked for the bucket while the capacity was still falling, and a later look undid it. It now waits until the lanes have given way, and then holds for a minute.
  The first step still started from a wrong figure, and took 3.4 to 4.0 s where the others took 2.5. Bounding the first probes by the
  trunk's size cut padding there from 0.09 of the bytes to 0.025, but repairs and parity rose by as much. See "The first step", below.
- **"Only a fed link teaches anything."** A link believed seven times too fast is never fed, and overflowed for 0.6 s with nothing learnt.
  Beside tenants it was worse: the plan gave a link only what it had had, which was too little to count as a pulse, so its claim never grew.
- **"A queue that grows while a trickle is sent shows a collapse."** The growth was counted from the last ping, 0.4 s before, and the sending
  time from the last slot. Tenants' ordinary swings sank idle links to 1 to 3% of their size between steps.
- **"Pulses measure the whole link."** Once a queue overflows they do so only within a factor of two, since a full queue favours whoever sends the smallest batches.
  We saw 45% lost for a tenth more delivered. The claim is now cut until half of it arrives. In the simulator batches of 0.5, 0.25 and 0.125 ms
  gave narrow `crowded.json` 3.8, 3.3 and 3.0 s, and left tenants 0.68, 0.62 and 0.55. Beside Linux's BBR the first and last gave 3.98 and 3.67 s, for 8% more CPU. We use 0.35 ms.
- **"Haste should wait until the tokens are spent."** It made policed links slower: 1.59 times the floor, against 1.45.
- **"Any policed link deserves a try at TCP"** ([firewalls.md](firewalls.md)). That took `policed.json` from 2.6 s to 5.1, and the simulator,
  which cannot change a lane's way, saw nothing. Trials now need seven seconds of unbroken work.
- **"A link that is believed too slow will be found out."** In 14 of 100,000 simulated elastic jobs a link stayed at 4 to 40 kB/s for a healed
  minute. Every way to a probe was barred by something: no work in the table, since only control frames were waiting; an empty budget; or a
  bucket, which was one packet's noise. Such a link is now probed whenever it has anything to send. A far clock's jump also passed for a queue of 43 s.
- A longer memory of the least delay (10 or 30 s, for 3) gained nothing beside tenants, and failed the test of a route that grows.
  Nor did longer start-up probes, which were meant to push tenants aside.

Links of 10 kB/s, whose queue holds two packets, needed three things that are about packets and not time: a sample's worth of them in the feedback's delay and in
the capacity's memory, and a slower probe when the first never arrives. A faster first step also uncovered that relays which start together
paired with stand-ins, and all changed partners two seconds later, in mid-step. They now change between steps.

## The first step

A run of one step on 60 virtual machines showed where the bytes went: that step sent 1.8 times what it needed, 0.4 of it repairs.
Eight plain UDP senders then showed why. A link of 62 MB/s passed 72 MB/s for 380 ms, 120 for 130 ms, and 480 for 50 ms, so the allowance is
mostly a time, and no faster probe outlasts it. **The last probe is now longer, and not faster:** once the series reaches the rate that the trunk is sized
for, its lead-in is 125 ms. Making every probe that long would have cost about 0.05 of six steps' bytes on every link, by our arithmetic.

| three sites, 60 machines | first step, s | six steps, s | bytes |
| --- | --- | --- | --- |
| before | 3.35, 3.45, 3.33 | 2.72 | 1.145 |
| a long last probe | 2.99, 2.95, 2.81 | 2.67 | 1.041 |
| and the trunk's size from the cluster file | 2.58 | 2.61 | 1.030 |

- The size had been that of the lanes that were up, which at the first probe is often one. So some links stopped at 25 Mbit/s and were then starved by
  the plan. That was the first step of wide `herd.json` (14.9 s, against 11.2 on c445439), and of a site that only dials out (4.8 s, now 2.7).
- A link that no probe filled stayed in `starting`, at twice its capacity, for good. Bursts through the buckets took one of 62 MB/s to 334. That mode now ends with its probes.
- **Haste that waits until the tokens are spent** lost again. On 144 machines it saved 0.02 of the bytes and no time, and it cost the corpus 1.5%.

## Policers and tenants

- **"Tenants keep only a fifth of a policer because of us."** We ran the same 30 networks with Braid silent. The tenants that had least were
  mostly CUBIC flows, or one BBR flow on a short path, which got 0.07 to 0.5 of those links even alone. The corpus's figure is of the link, so it cannot reach 0.3 for them.
- **A bucket evens out the pulses,** so Braid's own overflow looked like a tenant, or like chance, and a third of the packets were lost for good.
  Where a bucket has been seen, neither conclusion now stands. Without that condition the rule also fired beside tenants whose queue never empties, and cost `crowded` networks 4%.
- **`share: 0` left one BBR flow 0.38 of a policer,** where it has 0.91 alone. BBR keeps to the rate that it last had, so giving way by 8% frees nothing.
  On overflow with no queue, taking the capacity to 0.75 of what passed left it 0.50, to 0.25 left 0.65, and to the share itself 0.79.
  The price is that with `share: 0` a link with a very short queue is used badly even when nobody else is there.

## Subtraction

Each rule turned off in turn, on seeds 0 to 69: the mean time over the floor, and the mean bytes. With all on they were 1.475 and 1.293.
Runs that should be alike differ by about 0.01.

| Off | Time | Bytes | |
| --- | --- | --- | --- |
| treating a shallow link gently | 1.549 | 1.319 | kept |
| a probe before a step | 1.494 | 1.290 | kept: 0.4 s on `larkspur.json` |
| parity for urgent frames | 1.493 | 1.274 | kept |
| unplanned detours | 1.489 | 1.275 | kept |
| seeing tenants at rest | 1.487 | 1.289 | kept: with two smaller changes it took the first step of `crowded.json` from 5.4 s to 4.5 |
| counting what has been withheld | 1.481 | 1.291 | could go |
| allowing for jitter | 1.477 | 1.291 | could go, if the tests of rough links allow |
| bundling small urgent frames | 1.476 | 1.293 | could go; not measured with int4 |
| probing a link that the plan starves | 1.475 | 1.292 | kept: nothing else sees a collapsed link return |
| a second copy of assignments | 1.471 | 1.289 | **removed** |
| spending a bucket's tokens on purpose | 1.470 | 1.294 | **removed** |
| parity beside tenants | 1.470 | 1.286 | removed and restored: without it a test found the whole link overrated by half |
| rescue from a jammed path | 1.467 | 1.292 | kept: it is for collapses, and the corpus has none |
| learning from bursts that overflow | 1.460 | 1.297 | kept for links with a bucket at each machine, which the corpus lacks |

Rules of the hosts and the planner were tried later, on seeds 0 to 99, where all on gave 1.462 and 1.309. The last columns are seconds for a simulated
wide step, over eight steps from two places in the traces: with all on, 2.49 and 2.56 on `larkspur.json` and 4.52 and 4.34 on `gusty.json`. Runs of `gusty` that should be alike differ by 0.2 s.

| Off | Time | Bytes | `larkspur` | `gusty` | |
| --- | --- | --- | --- | --- | --- |
| unplanned detours | 1.483 | 1.292 | | | kept |
| moving subtrees to make a tree shallower | 1.455 | 1.308 | 2.52, 2.60 | 4.55, 4.55 | kept: with 0.15 of the bytes a step went from 1.20 and 1.20 s to 1.37 and 1.26 |
| results that leave their tree | 1.458 | 1.307 | 2.53, 2.62 | 4.47, 4.53 | kept: `larkspur` was slower from five places of six, by about 2% |
| their lower toll behind a long queue, and the memory of where they went | 1.457 | 1.308 | | | the memory **removed**; without the toll too, `gusty` took 4.66 and 4.63 s, against 4.54 and 4.56 |
| an account for each edge when dealing slices to trees | 1.454 | 1.308 | 2.48, 2.63 | 4.46, 4.58 | **removed**: now by weight, in steps of the golden ratio |
| a second copy of assignments, a leader's window by its part of the site's work, and pairing tall trees with short | 1.464 | 1.293 | 2.47, 2.58 | 4.69, 4.57 | **removed**, but the window was **restored**: seeds 22 and 80 took 30% and 17% longer without it |
| keeping the last mix when the budget runs out, and when the links have hardly moved | 1.452 | 1.307 | | | kept: they are for more sites than the corpus has, and for CPU |
| all that was removed | 1.466 | 1.293 | | | `larkspur` from four other places took 2.595 s, against 2.590 |

Then the rate control's own rules, on seeds 0 to 69, where all on gave 1.464 and 1.300. A rule that a test of package `udp` needs is a promise, and stays.

| Off | Time | Bytes | |
| --- | --- | --- | --- |
| leaving `shared` once Braid has most of the link | 1.477, and later 1.510 for 1.490 | 1.302 | kept |
| a margin before loss is called overflow | 1.476 | 1.302 | kept: removed, and restored when two tests failed |
| another probe at once, if the last found much more | 1.475 | 1.301 | kept: a collapsed link's return |
| a longer memory under jitter: of the capacity; of the pulses | 1.475; 1.458 | 1.302; 1.297 | one measure of blur for all; **removed** |
| allowing for jitter at all | 1.473 | 1.304 | kept: 3% on `rough` networks |
| a probe's rate by the link's peak | 1.473 | 1.313 | kept |
| a bucket counts only when seen twice | 1.472 | 1.299 | removed and **restored**: a link that shrank passed for one, and two steps of `larkspur.json` lost 0.4 s each |
| counting what has been withheld | 1.471 | 1.306 | kept: a test of the start after idling fails |
| no haste after two lossy samples | 1.470 | 1.304 | **removed** |
| parity by a lane's own loss | 1.467 | 1.300 | **removed** |
| three samples before a peak counts | 1.467 | 1.302 | **removed** |
| smaller batches when there are many lanes | 1.466 | 1.304 | kept: forty lanes overflow without it |
| leaving `shared` after two quiet seconds | 1.466 | 1.301 | kept, for other clusters, which the corpus lacks |
| a second threshold for a long queue | 1.465 | 1.299 | **removed** |
| offering the plan part of a claim not yet won | 1.464 | 1.305 | **removed** |
| probing a very slow link only seldom | 1.464 | 1.300 | removed and **restored**: probes swamped a link of 10 kB/s |
| cutting a claim until half of it arrives | 1.462 | 1.474 | kept |
| a longer memory while pulsing | 1.462 | 1.296 | **removed** |
| probing a slow link while pulsing | 1.461 | 1.298 | **removed** |
| draining the queue every three seconds | 1.458 | 1.298 | kept: the least delay drifts without it |
| separate bounds on the gain | 1.456, 1.463 | 1.304 | **removed**: from a half to twice |
| learning from a trickle that is slowed | 1.451 | 1.301 | **removed** |

**Each removal is within the noise, and their sum is not.** On seeds 0 to 139 all of them together cost 3.2%, and 1.9% with the leader's window restored.
It is 4 to 5% on weak machines and on policers with tenants, who now keep more. `larkspur.json` and `gusty.json` did not move.
Three removals that the corpus's mean allowed were wrong. A scenario, a test, and comparing seed by seed showed it.

One of the two budgets for tables went too, and the slow narrowing of trunks. The lanes' pings and windows were not tried, and bundling is still there.

## What is left

- The rate control has 67 constants, where the aim was 60. It had 125. More could be made equal to one another, but that would hide them and remove no rule.
- **Narrow `larkspur.json`, with its own gaps of 22 s, takes 2.7 to 2.8 s, where c445439 took 2.5.** We measured it last, and have not found why.
- With `share: 0`, BBR keeps only 0.55 to 0.67 of a policer over six steps. The 0.79 above was a run of two.
- Where tenants overflow the queue, the whole link is overrated by about 1.4 in the simulator, since a full queue favours small batches. One test of it passes narrowly.
- The simulator has no link with a queue and a bucket for each machine, nor TCP lanes beside UDP ones. Both hid a fault that real runs showed at once.
- Beside tenants that overflow the queue, a link with only control frames to send can still sink to 20 kB/s for some seconds. That seemed to be why elastic seed 9900 once left a site out.
- The lead is trusted by its site's lanes. One that is wrong, and not ill enough to be replaced, slows all of the site's links.
