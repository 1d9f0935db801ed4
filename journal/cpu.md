# CPU, and the figures at full rate

Unless a line says otherwise, these are single runs on a 32-core virtual machine that ran nothing else.
Its host was busy during those marked *noisy*.

## Threads that look for work

On `braid lab --scale 10`, nodes used over 20 cores during a step, and profiles showed futexes and the
scheduler above cryptography. Whenever a goroutine readies another and a processor is spare, Go wakes a
thread; a node hands every frame between goroutines. Four steps, 2 s apart, CPU summed over the steps:

| processors | mean sync, s | relays, CPU-s | hosts, CPU-s |
| --- | --- | --- | --- |
| 32, Go's default | 2.87 | 152 | 85 |
| 1 | 2.96 | 65 | 34 |
| following the load, two runs | 2.73, 2.88 | 92, 96 | 57, 59 |

One processor is cheapest, but caps a relay at one core, and one host's memory peaked at 1.03 GB in that
run against 0.28 GB in the others; we do not know why. So `internal/sys/procs` starts at one, doubles when
80% busy over 25 ms, and shrinks after 300 ms of calm. That saves 36% of the CPU. The difference in sync
time is within the spread of the runs. The command's roles do this; the library does not, and setting
`GOMAXPROCS` turns it off.

We guessed that short bursts made it grow too eagerly. Judging over 75 ms saved nothing (relays 125
against 124 CPU-s, hosts 79 against 76; *noisy*), and had one step of 5.7 s.

What is left in a relay at scale 20, on a busy machine, is half system calls and a fifth scheduler.
Garbage collection is not among its costs: it had allocated 9 MB since it started. So we left the frame
pools and `lan.Port`'s writer as they are.

## One relay at full rate

`make bench BENCH=one-relay`, on loopback with an MTU of 1,500:

| | Gbit/s | CPU-s per GB | memory, MB | allocations per packet |
| --- | --- | --- | --- | --- |
| limit | 10 | 2.5 | 256 | 0 |
| one lane | 7.8 | 2.36 | 81 | 0.06 |
| two lanes, *noisy* | 9.3 | 3.36 | 110 | 0.06 |
| two lanes, later, on a machine with some other work | 16.4 | 1.98 | 106 | 0.07 |

Rates and CPU are of the second and third step. In the last run the first step made only 5.2 Gbit/s.

**One lane alone misses the rate**: one goroutine seals and writes it, and was 82% busy. So the benchmark
now loads two. **Allocations miss too.** The sending relay spends 36% in
AES-GCM, 32% in system calls and 10% copying, so little is waste. The allocations are in `crypto/tls`,
one small object for about each record read from the LAN. Avoiding them means a record layer of our own,
which we did not think worth its risk.

## One stream on three paths

6 GB must take at most 20 s. The links ran evenly at 70%, so the limit was the stream's own: how much
the far end may hold out of order, in time at the present rate. The allowance that keeps thousands of
streams within 40 MB starves a lone one, which has no others to fill the paths while it waits.

| allowance | parity | seconds | held out of order, MB |
| --- | --- | --- | --- |
| 300 ms | at the tail only | 23.4 | 92 |
| 200 ms | from half of the allowance | 30.4 | 99 |
| 200 ms | from 4 MB | 23.7 | 116 |
| 300 ms | from 4 MB | 20.6 | 116 |
| 500 ms | from half of the allowance | 20.8 | 123 |

The last four ran side by side. A stream that is 95% of what its endpoint sends now gets 500 ms, and
parity from 100 ms; all others keep 200 ms.
That took **18.3 s**, which is 87% of the links, on a machine that had other work. Earlier parity with a
larger window changed nothing (18.4 s). `head-of-line` still held at most 28 MB.

## The rest

| figure | measured | limit |
| --- | --- | --- |
| a lone 64 kB all-reduce, median of 15 | 0.38 s | 0.54 s |
| the largest host with 75 MB of shards, less the lab's three copies of them | 53 MB | 406 MB |
| the slowest of 30 plans under each load, 6 sites | 3 ms; 5 ms when *noisy* | 50 ms |
| the same, 12 sites | 122 ms; **203 ms** when *noisy* | 200 ms |
| sync with 40 relays a site against 4 (scale 25, 2 hosts, 3 steps) | 2.84 s against 2.62 s | 3.01 s |
| the busiest of those 240 relays between steps | **3.4% of a core** | 2% |
| multipath against direct, where no detour helps | 5.48 s against 5.45 s | 5.72 s |

Profiled at rest with 40 relays a site, on a busy machine, two ordinary relays used 0.5% of a core and
the lead 2.2%, half of that in writing to its LAN connections. So at rest a routine plan now waits for
the next view. Side by side for 20 s, with four sites of 40 relays on a busy machine, the leads went from
2.2-2.45% to **1.75-2.0%**, and the median relay used 0.7%. That is at the limit, with no margin. The
table's figure includes probes and six sites, and was not taken again.

## Against a greedy controller

Scale 10, two steps, the four labs side by side (*noisy*; the emulator was late on `herd`).

| | planner, s | greedy, s | floor, s | churn a second: planner | greedy |
| --- | --- | --- | --- | --- | --- |
| `herd` | 11.6 | 24.7 | 9.6 | 0.04 | 0.56 |
| `herd-swing` | 13.3 | 24.0 | 10.0 | 0.12 | 0.52 |

![The spare links under both controllers](herding.svg)

The greedy controller has since left the product (c445439 has it). The planner's `TestGreedyHerds` keeps a copy, to show that the test of herding can fail.
