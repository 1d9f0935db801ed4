# A UDP lane's rate control

Each lane had a control of its own then. [one-rate.md](one-rate.md) replaced that, and kept the model and the pulses.

## The problem

The first design held 15 ms of queue over the least delay. So it gave way to anyone who kept a longer queue, and took jitter for one. A step that
took 2.4 s alone took 18 s beside one BBR flow and 147 s beside four. We had never seen that, because our scenarios drew tenants as a capacity trace.
It also judged capacity in five places. So the lab got kernel TCP tenants, jitter and bursts first, and then all five became `internal/relay/lane/rate`.

## The model

A link is one queue, served in order. A lane sends at the rate at which its packets arrive, a little faster or slower to keep 12 ms of queue beyond the jitter.
If the queue stays long though the lane gives way, it is someone else's. Such a queue serves everyone in proportion to what they offer, so
(rate sent) / (rate arrived) is (all that is offered) / (the whole link). The lane steps its rate by half, up and down for 25 ms each, sooner than a rival can react,
and the change in that ratio gives the size of the whole link. It then sends no less than its share of that: 0.55, or `caps[].share`.
All lanes pulse by the clock, so each measures the share of them all, and a trunk takes half however many lanes it has. The planner is given the rate that a lane will get once it pushes.

## The race

The other design was a model of delivery rate, as in BBR: the highest recent rate, probed in cycles, with a bound on bytes in flight. It is commit 347495d.
Mean sync time in seconds, uncompressed, on 8-core virtual machines. These are **single runs of 3 to 8 steps with short gaps**, at scale 1/20 or less, so none counts as FORMAT.md asks.

| Scenario | First design | Delivery rate | Share (chosen) | Limit |
| --- | --- | --- | --- | --- |
| one link, alone | 2.4 | 2.47 | 2.42 | |
| 30 ms of jitter | 6.6 | 2.75 | 2.6 to 2.7 | |
| beside 1, 4 or 8 BBR flows | 18 (one), 147 (four) | 4.4 to 6.0 | 3.8 to 4.3 | 6.5 |
| beside CUBIC | 16 (four) | 4.1 to 5.3 (four) | 3.0 to 4.8 (one or four) | 6.5 |
| `crowded.json` | 20 | 5.31 | 4.06 to 4.75 | 4.1 |
| `rough.json` | 4.7 | 3.37 | 2.94 to 3.22 | 3.12 |
| the same with 40 ms of jitter and bursts | | | 3.33 | 3.7 |
| `gusty.json` | 4.5 | 5.26 | 4.45 to 4.48 | 3.95 |
| `larkspur.json`; its overflow | 2.7 | 3.28; 1.4% | 2.66 to 2.80; 0.1 to 0.4% | 3% more; 1% |
| four clusters on one link: overflow | | 28.6% | 2 to 3.6% | 5% |

The first design's column is from a separate emulator. Delivery rate is simpler and needs no clocks. But it has no notion of a share for an operator to set, it is slower
on the main job, and four of it overflow a link. Of four clusters the smallest had 0.18 to 0.23 of the link (0.20 is asked); of two, 0.40 to 0.53 (0.40).

### On real machines

One link of 200 Mbit/s and 100 ms, 50 MB a step, where half the link allows 4.0 s. Every answer was right.

| Beside | Four steps, s | The tenants' Mbit/s: before, in steps, between |
| --- | --- | --- |
| 1 BBR | 4.20, 3.71, 3.71, 3.84 | 193, 74, 137 |
| 4 BBR | 5.20, 4.87, 4.92, 4.50 | 185, 97, 176 |
| 8 BBR | 5.59, 4.94, 5.38, 5.24 | not recorded |
| 1 CUBIC | 4.69, 4.39, 3.72, 3.83 | 192, 87, 124 |
| 4 CUBIC | 4.06, 4.36, 4.21, 4.39 | 192, 91, 124 |

## Wrong guesses

- **That only the rate mattered.** Beside four BBR flows a step still took 127 s. A full queue has room for one packet at a time, so of a 3 ms batch 60 to 80% was lost.
  Batches of 250 to 500 µs brought it to about 4 s. They cost about twice the CPU, so they are used only on a shared link.
- **That a late sender should not catch up,** for the same reason. Limiting that gave 6.7 s.
- **A regular beat.** TCP repeats a round trip later whatever gap it was left, and on some links filled the pulses in exactly. Their order is now random, and drawn from the clock.
- **Learning overflow as random loss** earned the lane a higher rate, and ran away to over 70% of overflow.
- **A lane that does not pulse looks like a tenant** to one that does: Jain's index among forty lanes fell to 0.1 to 0.4. A trial period before each claim did not cure it.
  Listening for others' pulses in the queue, and joining in, did.
- **That resending would do on a shared link.** Overflow is the steady state there, so such links get parity on everything: `crowded.json` went from 6.0 to 4.7 s.

## What falls short

- On an idle machine, uncompressed `larkspur.json` is 9% slower than with the first design, most of it in one step of five. The race's short runs had hidden that.
- `gusty.json` misses its limit, and `crowded.json` and `rough.json` are on either side of theirs. [figures.md](figures.md) has the later runs on an idle machine.
- Tenants keep 0.33 to 0.50 of the link in steps, but one CUBIC flow in a 20 ms queue keeps only 0.11 to 0.34.
- Between steps Braid sends only probes, yet one BBR flow gets back only 0.3 to 0.8 of its rate, since it takes the step's loss for a policer. CUBIC in queues of 20 and 50 ms
  gets back 0.3 to 0.77. The 90% that is asked holds in deep queues, and for most sets of several BBR flows.
- Gloo was timed in four cases only. It takes 3.0 s alone, 2.9 s with jitter, 5.4 s beside one BBR flow, and 3.1 s beside four CUBIC flows, where it is faster than Braid.
- Of ten generated scenarios that mix everything, seven met their limit ([figures.md](figures.md)).
- Jain's index among forty lanes varies from 0.4 to 1.0 between seeds, with the link full.
- A site's lanes take their clock from its lead. Two clusters on one link need clocks within a few milliseconds, or each takes the other for a tenant.

The next section's figures are the first design's. Its rule carried over.

## A stall is not a collapse

Two chaos runs went silent for seconds just after a paused relay woke. In the simulator we then timed the longest gap
between commits in the seconds *after* a fault had ended, on four sites where a step takes 0.13 s:

| After | Before: 90th percentile; worst of 120 seeds | Now: the same, of 48 |
| --- | --- | --- |
| a relay paused for 0.3 to 5 s | 4.35 s; 9.0 s | 0.14 s; 0.16 s |
| that, with three links cut too | 4.41 s; over 10 s | 0.19 s; 0.23 s |
| nine pauses in a row | 2.39 s; 9.95 s | 0.14 s; 0.14 s |

What had waited in the sleeper's socket arrived seconds late, so one sample put the link at 9 kB/s. The lane was up, so it had its
traffic back; the lanes standing by adopted the figure; and at that rate probes were half a minute apart. Even a stall of 200 ms cut
the estimate to a third. It probably also explains steps of up to 70 s on overloaded machines.

The receiver could report how long it had slept, but it cannot see a stall of its whole machine, or of a tunnel. So the sender decides:
**one long gap is not measured; a second is, unless the delay has halved between them.** After a stall the delay vanishes at once, and on a collapsed
link it only grows. A real collapse is seen one packet or batch later.

A slumped lane's probe was also limited to six times its rate, though the smallest probe costs the same bytes at any speed. It now goes at
up to 3 MB/s. Of a 40 Mbit/s link that had been at 0.2, a lane had found 1 to 6% after 1.4 s, and now finds over half.
On `larkspur.json`, in virtual time, both changes together gave 2.74 s against 2.76 s.

The same search over thirteen other faults found nothing like it. The slowest recoveries were 1.2 s after all of a site's relays restart,
and several seconds after most links fall to a hundredth, when their queues hold 4 s.

## What rivals in virtual time found

`internal/lab/rival` imitates BBR and CUBIC packet by packet. Plain traffic at 55% of a link gets 31-46% beside them in its first
second and 37-55% in its third; beside the kernel's it got 29-47% and 40-55%. With them, tests and simulator seeds found three traps,
all of a lane that starts, or is left by a storm, far below its share.

| Trap | Before | Now |
| --- | --- | --- |
| Too slow to pulse, a lane could never claim; under 12 kB/s it never even completed a sample | 0-1% of the link for good, even of an empty one; two of 2,500 elastic seeds hung | a probe every 8 s; about 60% after the storm |
| At a full queue a slow lane's samples are lossy by turns, and each clean one ended its giving way | 2% beside four BBR flows, in 2 of 8 runs | 45% |
| A lane born beside CUBIC takes the standing queue for its path, and is squeezed too slowly to notice | 10-35% after 8 s, in 7 of 8 runs | mostly 44-57%; 24% and 29% in 2 runs of 32 |

Claiming the least measurable rate outright, in place of the probe, was tried and floods a link that really is that slow.
A wrong guess: a share of 0.34 beside BBR came from the test's timers, which were ten times coarser than a lane's naps.
The slow squeeze takes 5 s of unbroken sending to notice, so shorter steps do not gain from it.
