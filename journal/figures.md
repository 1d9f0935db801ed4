# The figures

A run counts ([FORMAT.md](../scenarios/FORMAT.md)) at scale 1/10 with 4 relays and 4 hosts a site and the file's own steps
and gaps, and a limit must hold in each of three runs. Every departure from that is stated. [cpu.md](cpu.md) has the
figures at full rate, the small step, memory, plan time and 40 relays.

## Streams

Commit dbe7daa, full length, seeds 1 to 3, on an idle 32-core machine, **six labs side by side**. Every step was verified.
Command: `make bench BENCH="--jobs 6 herd herd-swing head-of-line head-of-line-even"`.

| scenario | figure | three runs | limit | |
| --- | --- | --- | --- | --- |
| herd | mean, s | 10.90, 10.75, 10.80 | 11.58 | met |
| | churn per s | 0.037, 0.014, 0.014 | 0.05 | met |
| | overflow, % | 0.15, 0.001, 0.003 | 3 | met |
| herd-swing | mean, s | 12.10, 11.70, 11.70 | 13.05 | met |
| | overflow, % | 0.46, 0.46, 0.39 | 5 | met |
| head-of-line | mean, s | 6.34, 6.12, 6.18 | 6.51, 6.58, 6.68 | met |
| | peak reorder, MB | 39.6, **43.1**, **40.8** | 40 | **missed** |
| | the same with 400 streams | 41.5, 31.1, 35.7 | | |
| | 4,000 streams over 400 | 0.96, 1.39, 1.14 | 1.5 | met |
| | overflow, % | 0.73, 0.73, 0.53 | 5 | met |
| the same, skew 0 | mean, s | 6.33, 6.43, 6.30 | 6.64, 6.76, 6.73 | met |
| | peak reorder, MB | 2.4, 0.4, 0.6 | 40 | met |
| | the same with 400 streams | 25.4, 28.7, 24.3 | | |
| | 4,000 streams over 400 | 0.09, 0.01, 0.02 | 1.5 | met |
| | overflow, % | 1.01, 0.84, 0.58 | 5 | met |

With 400 streams the means were 6.30, 7.28 and 6.50 s, and 6.55, 6.06 and 6.10 s with skew 0. Herd has no limit on
reordering, but its peaks were 13, 112 and 160 MB.

## Generated scenarios

One run of each, alone, but **3 steps with 2 s gaps** in place of 8 steps with the file's gaps. Every step was verified.
Command: `make bench BENCH="--steps 3 --compute 2 generated"`. The limits are 1.7 x floor + 0.7 s and 1.05 x the ring.

| seed | sites | mean, s | floor, s | limit, s | ring, s | |
| --- | --- | --- | --- | --- | --- | --- |
| 1001 | 5 | 3.47 | 2.82 | 5.49 | 5.38 | met |
| 1002 | 10 | 3.19 | 1.70 | 3.59 | 5.53 | met |
| 1003 | 9 | 5.29 | 3.21 | 6.15 | 8.40 | met |
| 1004 | 5 | 5.90 | 4.03 | 7.55 | 9.18 | met |
| 1005 | 9 | 2.99 | 1.48 | 3.22 | 5.01 | met |
| 1006 | 5 | 4.14 | 2.52 | 4.98 | 5.54 | met |

Seeds 1001 to 1006: commit dbe7daa, idle machine.
