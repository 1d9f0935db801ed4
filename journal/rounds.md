# Rounds, caches, and why less CPU did not shorten a step

Relays now keep [their rounds](relay-cpu.md) while a lane paces finely, and from 4% of a core. Lanes and the decoder fetch cold memory ahead of need.
That took about a quarter off lightly loaded relays. **At high load nothing that was kept shows, and `larkspur.json` at a quarter of its rate still takes 2.9 s, against an aim of 2.7.**
What saved CPU there slowed the step, and was removed.

Costs are CPU-seconds a GB, in the shapes of `bench/costs.py`. *Idle* is a machine of 32 virtual cores that ran nothing else, though its host did. *Busy* is four cores of one with a load
of 40 to 350, whose speed swung by half. Nothing here was timed alternately with 9d5efc6.

## Where the time goes

By `perf`, with the kernel, on `larkspur.json` at 1/8 with one relay and one host a site. Each process then has the load that it has at a quarter with two.

| % of each role's CPU | Relay | Host | Emulator |
| --- | --- | --- | --- |
| system calls | 48 | 23 | 83 |
| switching threads, and waking others (partly the same samples) | 14 | 5 | 35 |
| AES-GCM | 7 | 16 | |
| hashes, most of them waiting for memory | 7 | 10 | |
| page faults | 3 | 6 | 4 |

Nearly all the faults are in the first step. One core's limits, in seconds a GB, for chunks of 56 KiB taken at random from 512 MB:

| | In the cache | From memory | From huge pages |
| --- | --- | --- | --- |
| hash | 0.013 to 0.018 | 0.06 to 0.09 | 0.06 |
| copy | 0.016 | 0.06 to 0.09 | 0.09 |
| AES-GCM | 0.35 to 0.43 | 0.37 to 0.52 | 0.37 to 0.47 |
| a lane's hash, tag and copy of each shard | 0.16 | 0.27 to 0.29 | 0.34 |
| the same, after fetching the whole chunk | 0.15 to 0.18 | 0.23 to 0.27 | 0.27 |
| the same, fetching two shards ahead | 0.15 to 0.18 | **0.16 to 0.23** | 0.23 |
| first touch | | 0.6 to 1.7 | 3.0 |

Two busy relays cost 1.3 at best, on four cores, and 4.0 at a quarter of the rate on 32. The instructions are much the same. We take the rest to be shared cores and chunks that change caches; the machine has no counters to show it.

## What was kept

Each by itself, on the busy machine. Microseconds are the best of seven alternating runs of `BenchmarkColdChunk` and `BenchmarkColdSlice`.

| Change | Measure | Before | After |
| --- | --- | --- | --- |
| a lane fetches two shards ahead | µs to seal a chunk | 12.6 | 8.2 |
| parity runs on to a whole register | µs a shard | 1.9 | 1.4 |
| the decoder fetches its result's memory | µs to receive a slice | 7.7 | 5.7 |
| so does the adder | µs at a root | 35.2 | 31.6 |
| ports' socket options no longer wake the runtime's monitor | relays: Larkspur at 1/80, four a site | 18.9, 21.3, 23.3 | 15.8, 19.5, 14.6 |
| rounds while pacing finely, and from 4% | the same | 15.8, 19.5, 14.6 | 15.9, 19.7, 12.4 |
| | relays: two sites, 2 Gbit/s | 1.95, 1.83, 1.95 | 1.70, 1.74, 1.68 |
| the first five together | the same | 1.96, 2.07, 2.14 | 1.95, 1.83, 1.95 |
| | hosts there | 2.54, 2.65, 3.11 | 2.91, 2.75, 2.91 |

The monitor was 6% of a profile, so most of its row is the machine's swing. The hosts' two gains come to about 2% of a host, and no whole run shows them. The receiver's fetching was not timed apart.

A trace showed that a relay on the busy machine was not napping for about half of its steps: any lane with short batches stopped all naps. Now the shortest batch bounds the round, and a round must gather 160 µs of work.
It also looks at the sockets by ringing a descriptor, and not by a short sleep, which alone changed nothing that we could see.

On the idle machine, in the `wide` shape, one run each of 97d43fa2 and of a prototype with all of the above:

| | Relays | Hosts | Emulator | Sync, s |
| --- | --- | --- | --- | --- |
| before | 17.1 | 7.0 | 4.1 | 2.66 |
| rounds of 350 µs while pacing finely | 12.7 | 5.5 | 3.0 | 2.50 |
| of 2 ms, and from 2% of a core | 11.8 | 5.3 | 2.8 | 2.48 |

What was kept lies between the last two. Its price, in seconds of sync on the busy machine, is within the spread:

| | Before | After |
| --- | --- | --- |
| `chatter.json`, one relay and one host a site (the prototype) | 0.34, 0.39, 0.35 | 0.34, 0.34, 0.35 |
| 1.5 Gbit/s beside four BBR flows, with 20 ms of queue | 3.04, 2.90, 2.81 | 2.85, 2.88, 3.04 |
| beside four CUBIC flows, with 100 ms | 2.78, 3.16, 2.78 | 2.86, 2.68, 3.03 |

`crowded.json` itself does not fit four cores, and was not timed.

## What lost

1a845f0f has the first three, behind variables of the environment. All figures are from idle machines, with one run for each number.

**One processor is a third cheaper than several.** So we tried to get that for busier processes.

| `quarter` | Relays | Hosts | Sync, s | Chunks resent |
| --- | --- | --- | --- | --- |
| first machine, three steps: before | 4.06 | 4.58 | 2.92 | 1,700 |
| rounds of 1 ms on up to four processors | 3.84 | 4.38 | 2.96 | 2,900 |
| and no shorter while pacing finely | 3.52 | 4.23 | 2.80 | 800 |
| that, and hosts keep their processors between steps | 3.61 | 4.62 | 2.92 | 1,500 |
| rounds of 2 ms | 3.45 | 4.18 | 2.94 | 1,200 |
| held to one processor | **2.70** | **3.02** | 3.13 | 7,700 |
| second machine, four steps: before | 4.25, 4.20 | 4.94, 4.71 | 3.31, 3.04 | 2,700, 1,600 |
| rounds on up to four | 4.12, 3.97 | 4.71, 4.49 | 3.37, 3.03 | 5,200, 3,700 |
| and a tight governor | 3.75, 3.30 | 4.52, 3.91 | 3.37, 3.30 | 6,000, 7,000 |
| which looks every 10 ms, with shorter rounds | 3.33, 3.22 | 4.02, 3.85 | 3.27, 3.22 | 10,100, 9,600 |
| the tight governor alone | 3.60 | 4.22 | 3.01 | 6,200 |

The first of each pair ran while the machine's host was busy. We had expected the step to follow the total of CPU. It does not: a fifth less made it longer, presumably since each slice waits for the busiest process on its tree.

- **Rounds on several processors.** A processor that naps steals no goroutines, so they wait behind a busy one. On all of a process's processors, `lane`'s relays fell from 3.76 to 2.53, but its rate from 19 to 13 Gbit/s; `host` fell from 9.1 to 6.5.
- **A tight governor** grows at 90% and shrinks after 50 ms. It is a trap. The rate control settles at what the processors carry, so the load never asks for more: `lane` cost 1.61 for 4.03, at 5.6 Gbit/s for 21. `busy` cost 2.13 for 2.86, and took 2.84 s for 2.51.
- **Huge pages** for the emulator's frames: 0.89, 0.87 and 0.90, against 0.88, 0.86 and 0.84 (busy). With the table above, that kept us from trying them for relays and hosts.
- **More slack** (27b81527): 50 ms of credit for 25, and lanes that make up for 25 ms and not 10. On four saturated cores, lanes lost 5% of their time by being late, and a few runs seemed 0.1 s faster for it. That was noise.
  `quarter` took 3.01, 2.94 and 2.98 s, against 3.17, 2.92 and 2.94. Simulated `cloud.json` took 1.5% longer, and a link with 10% of loss was only 80% full.
- **Twice the leader's lookahead:** 2.98 to 3.09 s against 2.96 to 3.18, at 1/24 on four cores.
- **Fetching a frame while its slice is encoded,** and rewriting two of the encoder's scans: no change in `BenchmarkColdSlice`. They were not committed.

## What is left

On e0ea9fd4, idle, three runs. `busy` is of 27b81527, whose credit is the same at that rate.

| | Relays | Hosts | Emulator | |
| --- | --- | --- | --- | --- |
| `quarter` | 4.34, 4.02, 4.02 | 4.97, 4.50, 4.64 | 1.58, 1.47, 1.49 | 3.17, 2.92, 2.94 s |
| `busy` | 3.23, 3.24, 2.58 | 4.01, 3.98, 3.78 | 0.97, 0.92, 0.84 | 2.50, 2.51, 2.56 s |
| `lane` | 4.11, 3.42, 2.79 | 3.27, 2.70, 2.50 | | 21.4, **14.5, 8.8** Gbit/s |

**The two slow runs of `lane` are not explained.** Two runs before this work gave 18.9 and 21.2. Probes and streams changed at the same time. On four cores, the changes here took that shape from 4.0-4.5 s to 2.6-3.5.

- A host does 11% of its work under its one lock, which we think is what holds it to about 10 Gbit/s. It was not split.
- The emulator is five sixths kernel: two copies, delivery, and its tick. Only a longer tick would save much, and that is less faithful. It is unchanged, and gains only when those that it would wake are napping.
- Not tried: a napping processor that joins in only when another has fallen behind. It might keep one processor's cost without its ceiling.

## One relay's rate varies

On 2bbe0349, alternated with 9d5efc6 on an idle machine, `--shapes lane` gave 21.4, 5.7 and 23.0 Gbit/s, against 6.3, 5.9 and 6.9.
In the slow run the relays spent 1.4 CPU-seconds a GB, and in the others 3.9 and 4.1. So nothing was short of CPU.
Our guess is that a process which naps stays under the load at which it would get a second processor, and so goes on napping.

Later runs on an idle machine bear that out, though they are few. Each was followed by one with `GOMAXPROCS=32`, which turns the governor off. Nothing was changed.

| Gbit/s | By default | With `GOMAXPROCS=32` |
| --- | --- | --- |
| ba4460d8 | 23.3, 22.3, 24.0, **11.9, 7.1** | 22.0, 22.1, 21.4, 22.1, 22.0 |
| 71b1a0ed | 23.9, 23.9, 24.0, 23.8, 21.7 | 20.9, 22.4, 21.8, 21.7, 21.3 |

The two slow runs again spent less: 3.3 and 2.2 CPU-seconds a GB, for 4.0.
