# Light relays, one fast host, and a starved site

**Only one change was kept:** thousands of tiny operations now go by trees. Light relays, one host's rate and `full-relays-wide` are as they were, and all miss their limits.
This says where their time goes, what gained nothing, and two designs that gained a little and were not kept.

Trials are behind letters in the variable `XC`, in the commits named. `bench/trial.py` there ran them.

## A light relay

*Half-wide* is Larkspur at `--scale 40 --relays 8 --hosts 1 --lane-mbps 25`. Each relay has the wide shape's load: about 6 MB/s each way, on 7% of a core.

| In a second, a relay | | Share of its CPU, by `perf` |
| --- | --- | --- |
| writes to lanes, for about 130 chunks | 425 times, and 50 for control and repairs, and 70 pings | 19% |
| reads them, and acknowledges | 317 acknowledgements | 14% |
| reads acknowledgements | | 5% |
| writes to the LAN | 397 times: 93 chunks, 127 statuses, 72 checkups, 38 hosts' control, 63 tables, plans and reports | 15% |
| reads the LAN | | 15%, of which decoding bulletins is 2.6 |
| ticks | 92 | 6%, of which the trace is 0.7 |
| works in rounds | 147 | the scheduler 11%, naps 5%, the runtime's monitor 4% |

That is 5,000 system calls, of which 1,100 are reads that find nothing. Leaving out the switching of threads, no function has over 3%. The trace and its reading of `/proc` are under 2%.

Three labs ran at once on 32 idle cores, and one of them had no trial. Figures are relays' CPU for a GB over that one's, one for each run (aafd5db9).

| | Trial | Relays | Hosts | Sync, s; 2.38 to 2.50 without |
| --- | --- | --- | --- | --- |
| a | rounds go on down to half of the load that begins them | 1.00, 0.93 | 0.97, 0.98 | 2.60, 2.44 |
| a, g | and a third as many checkups | 0.93 | 0.96 | 2.47 |
| a, l | and hosts acknowledge after 20 ms, for 5 | 0.96, 0.98 | 0.98, 0.95 | 2.49, 2.48 |
| a, c, d | and lanes acknowledge after 20 ms, and ping later | 1.06 | 1.04 | 2.61 |
| a, f | and a packet is owed a status after 60 ms, for 20 | 1.01 | 1.03 | 2.66 |
| a, c, d, f, l | | 1.01, 1.04 | 0.94, 1.02 | 2.58, 2.67 |
| all | those, credit for three chunks at a time, and batches that finish a frame | 0.95 | 0.94 | 2.51 |
| all, r | **and rounds of 8 ms** | **0.83** | 0.91 | 2.45 |

**We guessed that the cost was in the count of messages, as [others had](bursts.md#what-gained-nothing). It is in the count of rounds.** Each runs a dozen paths of code on cold caches, whether a path has one message or three.
Rounds of 8 ms were not kept, by reasoning and not by a measurement: a checkup's answer waits for a round, and from 8 ms `mesh.NoRelayQueue` takes that for a queue.

**Rounds of 6 ms, with trial a, save 7% and lengthen `chatter` by 5%, so they were not kept** (01d7e9bf, with `XC=ag`). We take its probes to be what makes relays nap there.
Long rounds only while chunks are queued for a lane might keep the gain without that price; that was not tried. Three runs, side by side on 32 idle cores:

| | bfd7c2bb | 01d7e9bf | With those rounds |
| --- | --- | --- | --- |
| half-wide: relays' CPU-s/GB | 14.82, 14.73, 14.46 | 15.30, 15.28, 14.43 | 14.45, 14.21, 13.31 |
| its sync, s | 2.44, 2.38, 2.40 | 2.47, 2.43, 2.49 | 2.42, 2.45, 2.47 |
| `chatter`, the median step, two labs at once | | 0.28, 0.28, 0.28 | 0.29, 0.30, 0.29 |

**Fewer, busier relays** cannot be had within this shape. `--lane-mbps 25` asks the widest trunk for all sixteen relays, so laying trunks on the same relays leaves none at rest.
With `--lane-mbps 100` the whole wide shape cost 0.89, in one run on an overloaded machine. Overriding what the file says would only redefine the benchmark, so it was not built.
**Larger frames** were not built either. A frame's length has 16 bits in records and in lanes, and a light relay's batches are already shorter than a frame.

Two labs of one binary, side by side on six cores of a machine with a load over 200, differed by 10%. Pairs there can show nothing smaller.

## One host

The shape is `host` of `bench/costs.py`. A sampler (`timeline.go` in 957e63e2) read the endpoint every 10 ms. Three limits lie within a fifth of each other, so removing one shows little.

| Limit | Seen as | Gbit/s each way |
| --- | --- | --- |
| the link's believed capacity | it stayed at 10 to 13 for whole steps, with chunks waiting for credit, and while the host used 1.5 cores. In other runs it reached 25. We suspect the level of [a link that wavers](shapers.md), set while relays had too few processors | 10 to 12 |
| the endpoint's lock, with four relays | held for 60 to 80% of the time, while few tasks waited. Relays then bounce, and the path's window closes | 10.7, 10.8 |
| a connection's reader, with two relays | the lock held for 36% | 9.1, 9.3 |

The lock has 14% of a host's work, in no function over 4% of that. A chunk holds it for about 6 µs on four cores, and about twice that on sixteen.

| Trial, with `GOMAXPROCS=16`; one run each | Gbit/s |
| --- | --- |
| w: a reader is behind unless it has really slept | 9.5 |
| and k: workers always take up to 16 tasks | 11.4 |
| and n: nobody spins for the lock | 11.6 |

**A desk** (01d7e9bf, with `XC=sk`). Above about 7 Gbit/s one goroutine takes all the turns of the lock, so that the state stays in one core's cache, and readers go on reading meanwhile. It has trial k too.

| Gbit/s each way, alternately on 32 idle cores | Without | With |
| --- | --- | --- |
| `GOMAXPROCS=16` | 11.9, 12.4, 12.2 | 13.3, 12.8, 13.2 |
| by default | 13.0, **7.3**, 12.1 | 9.8, 12.8, 11.8 |

It was not kept: by default its gain is lost in the link's believed capacity, which was 8 for most of the slow run's last step. The lock was held no less, so **caches changing hands are not why it is slower on many cores,** or not only.
A host spends a core on each 2.2 Gbit/s each way. At 25, both ends and their relays would need over 40. Mend the believed capacity first, and then take work out of the lock, or cut the count of chunks.

## Thousands of operations on few cores

16,000 operations of 1 KB, at `--scale 10 --relays 2 --hosts 2`, on a busy machine. **We were told that timeouts did not back off, and that was not the cause:** of 960,000 chunks in two steps, 2,000 messages timed out.
Every operation went direct for being tiny, which takes 30 chunks where a tree takes 10. Now only a step's first thousand do.

| Sync, s | Three cores, two steps | Two cores, three runs of one step | Timeouts in those |
| --- | --- | --- | --- |
| before | 15.1, 13.7; 14.6, 15.3 | | |
| back-off alone: a control message waits 2, 4 and then 8 times as long | 11.7, 7.6 | | |
| **trees** | 6.9, 6.1 | 14.9, 17.0, 24.4 | 3,126, 1,907, 2,605 |
| trees and back-off | 6.2, 6.4 | 15.8, 15.8, 21.7 | 3,165, 2,704, 1,848 |
| trees, and more patience once a relay that was given up has spoken | | 17.5, 14.6, 22.0 | 1,498, 1,843, 5,727 |

What was kept took 14.6, 12.2; 9.3, 10.3; 11.6, 13.9 s, beside b3971682's 21.9, 18.1; 18.5, 14.0; 18.8, 19.9, each on three cores of a machine with a load of 260. The links carried 0.4 of the bytes.

The run with back-off alone sent as much, and had as many timeouts, as the runs before it; we take its gain for the machine's swing. Back-off would delay the escape from a dead way, so it was removed (aafd5db9 has both).

**On one core, which 26 processes share, no variant ends a step in 130 s.** There over half of what is sent again is *rerouted*, as starved relays and lanes are taken for dead.
Probes' padding is as many bytes as the chunks on three cores, and is worth stopping where hosts are the limit.

## Full relays

A site's cards carry 50 MB/s each way, and each chunk passes twice. With 26% of headers, parity, repairs and control, `full-relays-wide` needs 2.05 s of full cards, before filling, draining and the commit.
So its limit of 2.7 leaves little. Nothing here moved it. The simulator, 32 steps each, ± 0.04 s:

| | Sync, s |
| --- | --- |
| as it is | 3.05 |
| the relays' sum taken at 1.15 times; at 0.88 | 3.06; 3.08 |
| the relays' lag in the plan doubled; at 0.3 | 3.12; 3.03 |
| trunks half as wide, once relays have been full | 3.01 |
| hosts weigh lanes' queues twice as much | 3.06 |
| trials c, d, f and l, which take control from 5.7% of the bytes to 3.7, on a tree that took 2.99 | 3.04 |
