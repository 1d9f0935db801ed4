# A UDP lane's rate control

The lane sends at the rate at which its packets have been arriving, a little faster or slower to hold
15 ms of queue on the link (`rate.go`). Loss with no queue is random, unless sending less cures it
(`loss.go`). The delay with no queue, the floor, is the least seen, and rises only on proof (`floor.go`,
`reroute.go`).

All numbers here are from `go test -v ./internal/lane/udp`: the production sender and receiver on a
link in virtual time, with 100 ms of buffer and up to 1 ms of timer jitter. Ranges are over round
trips of 30, 100 and 180 ms. Throughput is a share of what headers and random loss leave.

## What the first design already did

| Case | Throughput | Queue |
| --- | --- | --- |
| No loss; 2% loss; 10% loss | 100%; 98%; 92% | 15 to 18 ms |
| The first 3 s after 22 idle seconds, with the capacity unchanged; half as much again | 96 to 98%; 94 to 98% | 16 to 32 ms |
| The 2 s after the capacity doubles; grows tenfold | 83 to 96%; 47 to 86% | |

What is missing at 10% is the price of sending each repair twice. When the capacity falls to a fifth,
11 to 31% of the next two seconds' bytes overflow: the lane cannot know for a round trip and a full queue.

## What it got wrong

"Before" is the parent of 16170e4.

| Case | Before | After |
| --- | --- | --- |
| A policer | 17 to 22% overflow, 98% throughput | 0.2 to 0.6%, 95 to 97% |
| A queue of 5 ms | 11 to 13% overflow, 93 to 97% | 0.1 to 0.4%, 93 to 97% |
| A queue of 12 ms | 6 to 13% overflow, 91 to 99% | 0.1 to 0.4%, 97% |
| Another tenant takes 80% | a queue of 17 to 92 ms | 18 to 25 ms |
| Clocks 500 ppm apart, for two minutes | a queue of 83 ms | 21 ms |
| 40 lanes start together | a queue of 38 to 98 ms, up to 14% overflow, Jain's index 0.20 to 0.67 | 20 to 22 ms, none, 0.82 to 1.00 |
| 40 lanes join one by one | | 20 to 40 ms, none, 0.95 to 1.00 |

**No memory of a limit without a queue.** The lane cut its rate, saw no queue, and sped up again at
once; and it counted mild overflow as random loss, which earned it a higher rate still. Now a limit
that it hits twice at the same rate is a ceiling, tested by a margin that grows as a cube. Two hits
alone were not enough: two like bursts of loss made a false ceiling, and throughput fell to 52%. So
a hit counts only if as much got through as before, which is true of a limit and not of a burst.

**Queues taken for the floor.** A lane that is a small part of its link cannot shorten the queue by
slowing a little, and concluded that the route had grown. Each such mistake added 15 ms. Now it first
halves its rate for 160 ms, and looks whether the delay is still falling.

That check made things far worse at first. Forty lanes that overload a link keep its queue full even at
half their rates; all took that for the floor, then took the overflow for random loss, and delivered
2% of the link with 99.7% overflow. Hence: the floor never rises during heavy loss, heavy loss cuts the
rate by a quarter at least, and loss above 25% must outlast eight cuts to be believed random.

**A floor never seen.** A lane that joins a busy link, or whose clock drifts, is wrong about the floor
until the queue empties. Checking when the round trip looked too long left 48 ms of queue under drift,
and did nothing for latecomers (81 to 96 ms on the two shorter links). Now lanes that have been busy
for 5 s all halve their rates at the same moment, every tenth second of the wall clock. It costs about
0.6% of a long transfer, and nothing in steps shorter than 5 s.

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

## Still imperfect

A lane that is yielding to slower ones can still mistake their queue for a longer route, and take
most of the link until the next routine check. The link stays full. Allowing for two, three or four
times the lane's own queue before it wonders gave: Jain's index 0.21 in one case; no failure; and 37%
throughput on a route that had grown by 20 ms. It is three, which is a narrow margin.

On real processes (`larkspur.json` at 1/10, ring, five steps) the changes show no clear effect. Four
pairs of runs had means of 4.29, 5.44, 15.50 and 4.07 s before, and 4.80, 4.88, 4.39 and 4.18 s after.
The machine was overloaded for most of them; the last pair was the calmest.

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
