# One rate for each link

**Decision.** A link has one rate, decided by its site's lead from all its lanes' reports. Lanes count and pace, and hold no
opinion of the link. Padding comes from one budget, 2.8% of the site's recent work. [figures.md](figures.md) has the timed runs.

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
SUBROW
| one rate | 1.39, 1.80, 1.45 | 1.25, 1.51, 1.30 | 0.55, 0.23 |

## How it works

Lanes count their packets in slots of 25 ms, by the time of sending on the lead's clock, and report finished slots with every row. A slot
of the whole link is then a sum, and no lane's estimate is ever added to another's. The answer goes out in the bulletin. The lead costs
about two slots of delay, which is small beside a round trip. A new lead starts from the table, and meanwhile lanes keep their last pace.

A bucket is a negative queue. What a link passes beyond its capacity before it first fills is its bucket, and the rate may spend it.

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
  The first step still starts from a wrong figure on such links.
- **"Only a fed link teaches anything."** A link believed seven times too fast is never fed, and overflowed for 0.6 s with nothing learnt.
  Beside tenants it was worse: the plan gave a link only what it had had, which was too little to count as a pulse, so its claim never grew.
- **"A queue that grows while a trickle is sent shows a collapse."** The growth was counted from the last ping, 0.4 s before, and the sending
  time from the last slot. Tenants' ordinary swings sank idle links to 1 to 3% of their size between steps.
- **"Pulses measure the whole link."** Once a queue overflows they do so only within a factor of two, since a full queue favours whoever sends the smallest batches.
  We saw 45% lost for a tenth more delivered. The claim is now cut until half of it arrives. In the simulator batches of 0.5, 0.25 and 0.125 ms
  gave narrow `crowded.json` 3.8, 3.3 and 3.0 s, and left tenants 0.68, 0.62 and 0.55. Beside Linux's BBR the first and last gave 3.98 and 3.67 s, for 8% more CPU. We use 0.35 ms.
- **"Haste should wait until the tokens are spent."** It made policed links slower: 1.59 times the floor, against 1.45.
- **"Any policed link deserves a try at TCP"** ([firewalls.md](firewalls.md)). That took `policed.json` from 2.6 s to 5.1, and the simulator,
  which cannot change a lane's way, saw nothing. Trials now need five seconds of unbroken work.
- A longer memory of the least delay (10 or 30 s, for 3) gained nothing beside tenants, and failed the test of a route that grows.
  Nor did longer start-up probes, which were meant to push tenants aside.

Links of 10 kB/s, whose queue holds two packets, needed three things that are about packets and not time: a sample's worth of them in the feedback's delay and in
the capacity's memory, and a slower probe when the first never arrives. A faster first step also uncovered that relays which start together
paired with stand-ins, and all changed partners two seconds later, in mid-step. They now change between steps.

## Subtraction

ABLATION

## What is left

- The rate control has 77 constants, where the aim was 60. It had 125.
- Tenants on a policer can keep under 30%: a fifth, in the worst tenth of those networks.
- The lead is trusted by its site's lanes. One that is wrong, and not ill enough to be replaced, slows all of the site's links.
