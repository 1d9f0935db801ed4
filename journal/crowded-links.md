# Many paths on one thin link

**A path that keeps bouncing a chunk gets a pace, and relays let its chunks wait. Scouts and states go by a pair's share of the link.
That ended the collapse in the simulator. On real processes, sixteen sites that are cut to a chain still miss chaos's bound.**

## The problem

[An independent check](check-of-speed-work.md) saw steps and streams take over a minute on sixteen sites. In the middle of a chain of sixteen, 64 pairs share each direction of one link.
Counting a simulated middle link's frames, at 4 Mbit/s, showed four causes.

| Cause | Seen | Change |
| --- | --- | --- |
| No window is under two chunks. That is 7 MB in all, and the relay queues 0.2 | two chunks in three bounced, many after several links; the longest paths delivered nothing | `ways/pace.go`, `relay/siding.go` |
| Each pair kept its scouts and states to a few percent of the *whole* link | with one job, they and their parity took about half of it | `ways/crowds.go` |
| Control frames had half of a lane, and each had a parity shard as large as itself | the rest were dropped, and passed for silence or loss | two thirds, and no parity while they fill the lane or a siding is in use |
| Far rows are over 3 s old when they arrive, so the planner guessed at their links | trees used links that do not exist; a step of 512 kB took 10.0 s | links that were last heard to be up come first; 4.4 to 4.9 s, with the other changes |

## What each gains

Simulated, with four seeds each. *Before* is bacca15b, and the others are fd0d2853 with one change turned off.

Sixteen sites of 4 to 15 Mbit/s, with jitter and bursts of loss, are cut to a chain. A host is starved and a relay paused. Three jobs run, and every site keeps dialling every other, for 32 s.

| | Commits | Streams across the middle | Median round trip, end to end | Resends |
| --- | --- | --- | --- | --- |
| before | 3 to 7 | 458 to 852 | 4.7 to 6.8 s | 12,900 to 17,400 |
| all | 11 to 21 | 978 to 1,674 | 0.7 to 1.1 s | 6,600 to 8,000 |
| without the pace | 10 to 17 | 865 to 1,702 | 0.8 to 1.1 s | 6,700 to 15,000 |
| without shares | 6 to 12 | 455 to 1,175 | 1.5 to 2.9 s | 8,500 to 10,200 |
| with the usual parity | 9 to 18 | 696 to 1,352 | 0.9 to 1.6 s | 7,300 to 9,300 |

Two thirds in place of half, measured earlier, took the commits from 11-17 to 14-18, and the worst seed's median from 2.1 s to 1.0.

The pace matters for long streams. In `TestEveryStreamAdvancesAlongACrowdedChain`, without it some stream had nothing in a minute with every seed, and all had 0.62 to 0.66 of the link.
With it each had at least a chunk, and all had 0.80 to 0.82. It is not fair: the best has thirty times the worst.

## What lost

| | Result |
| --- | --- |
| A pace alone, with the usual bounces | The longest paths still had nothing in 30 s: they must be lucky at every hop |
| Patient chunks in the usual queue | The nearest hosts' credit waited behind them; 5 steps a minute where there had been 24 |
| Half of a class's share for the siding, and not three quarters | Some stream had nothing with one seed in four |
| Bundles of control frames on a lane that they fill (431d3d8b) | 1 to 9% more streams; not worth a rule |
| Three quarters of a lane for control frames | No more commits than two thirds, and no margin on the quarter that chunks must have |
| A paced chunk's timeout by the last one's wait (c7a9d421) | 8 to 19 commits; no gain |
| Stale rows for improvised trees too | A step took 5.9 s, and 4.0 before any change |

**Cost.** A paced chunk that is really lost, or whose acknowledgement is, is sent again 10 s later than another. On a link that many pairs share, a way that has failed silently is scouted as seldom as every 5 s.

## Real processes

`braid lab chaos --sites 16`. The machine's load was 40 to 340 on 32 cores, and a relay that was looked at had waited 76 s for a core to run for 5. Every run is listed. None broke any rule but the bound of 60 s on progress.

| Code | Seed, bouts | Verdict |
| --- | --- | --- |
| before, with the work of a small cluster at every site; four cores | 1601, 3 | no commit, with no fault. Larger clusters' work was then thinned |
| pace, shares and planner; four cores | 1602, 4 | kept; 44 s |
| the same | 1614, 3 | missed with no fault in force, at a load of 260 |
| the same, on all cores | 1601, 2 | missed on the chain |
| and less parity; once on all cores, once on four | 1601, 2 | missed on the chain, twice |
| and two thirds | 1601, 2 | missed on the chain; kept, in 39 s, when run again with counters |
| fd0d2853 | 1602, 1603 and 1604 (TCP), 12 | **each missed at its first chain.** The twelve bouts before those took at most 21 s |
| fd0d2853 | 1605, 12 | stopped after one bout, to free the machine |

## Open

On the chain, control frames are still dropped, so jobs with a patience of 2 s abort again and again. The simulated runs had no elastic job.
On real processes the jobs' states took 150 to 350 kB/s of a link, against about 140 simulated, and averaged up to 1.2 kB each, against 280 bytes.
By reading, that is the elastic job: each delegate repeats the whole record, with every seat, to every other. The seats are now left out for a peer that has them (`commit/brief.go`), which took a notice among fifteen members from 582 bytes to 216. These runs were not repeated with that.
How much is owed to the busy machine is not known. TCP lanes were not studied.

A star whose only hub relay is stopped for 95 ms in 100 did not stall in the simulator: each of ten jobs committed every 15 s, beside twenty streams. The simulator charges nothing for work, so the stall on real processes may be a plain lack of CPU.
