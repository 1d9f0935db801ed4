# The figures

A run counts ([FORMAT.md](../scenarios/FORMAT.md)) at scale 1/10 with 4 relays and 4 hosts a site and the file's own steps
and gaps, and a limit must hold in each of three runs. Every departure from that is stated. [cpu.md](cpu.md) has the
figures at full rate, the small step, memory, plan time and 40 relays; [planner.md](planner.md) has the distance from the optimum.

## The main job

`braid lab --scenario larkspur --scale 10 --relays 4 --hosts 4 --seed N`, for N from 1 to 3 (or `make bench BENCH=larkspur`):
12 steps, 22 s gaps. Tag `baseline` and commit e7a0a9d were timed alternately on an idle 32-core machine, and all 72 steps
were verified. Fixes that landed after e7a0a9d are not in these figures.

| figure | `baseline` | e7a0a9d | limit | |
| --- | --- | --- | --- | --- |
| mean sync, s | 13.36, 14.99, 15.12 | **2.83, 2.80, 2.79** | 3.35, 3.35, 3.34 | met; the aim of 2.5 is **missed** |
| worst step, s | 18.12, 20.34, 23.45 | 3.54, 3.21, 3.14 | 4.80, 4.80, 4.79 | met |
| floor, s | 1.96, 1.94, 1.96 | 1.90, 1.90, 1.90 | | |
| `wan_bytes` over the least possible | 1.09, 1.08, 1.09 | 1.13, 1.13, 1.13 | 1.25 | met |
| overflow, % | 3.14, 3.33, 1.60 | 0.14, 0.15, 0.15 | 3 | met |
| largest relay, MB | 157, 179, 184 | 96, 106, 98 | | |
| largest host less the lab's 225 MB of copies, MB | 94, 87, 94 | 66, 68, 69 | 406 | met |

The mean is 2.81 s against 14.49 s: **5.2 times faster than `baseline`**. That is `baseline`'s default, trees over TCP
lanes; its ring was faster in a short run with 2 s gaps (8.48 s, [baseline.md](baseline.md)).

It is **5.5 times faster than the best peer**, Gloo's all-to-all, at 15.4 s ([peers.md](peers.md)). That run was on a busy
machine, so four steps were run again at a load of 17 to 24, and took 17.2 s
(`go run ./bench/peers -peers gloo-alltoall:8 -steps 4 -compute 2`). Against Gloo's best short run, 12.5 s, the ratio is 4.4.

![Mean sync time of Braid, Gloo and Open MPI](../bench/results/larkspur.svg)

## Storm, and the ring

Commit bc0995c, full length, but **one run**, with **three labs side by side** on an idle machine, started at 0, 4 and 19 s:
storm, the ring, and storm without its faults. Every step was verified, and none was aborted.
Command: `make bench BENCH="--runs 1 storm ring"`.

| figure | measured | limit | |
| --- | --- | --- | --- |
| storm: mean, s | 4.04 | 5.24 | met |
| step 1, a relay killed | 3.46 | 3.16 without faults + 1 | met |
| step 2, paused | 3.34 | 3.31 + 1 | met |
| step 3, two isolated | 3.43 | 3.03 + 1 | met |
| step 4, a link cut | 3.26 | 2.83 + 2 | met |
| step 8, killed while the controller is down | **4.04** | 2.62 + 1 | **missed** |
| storm: overflow, % | 0.19 | 3 | met |
| larkspur's ring: mean, s | 4.68 | 5.37 | met |
| the ring's overflow, % | 0.18 | 3 | met |

Storm's worst step was the last, 8.82 s, in which all of a site's relays are dead for 5 s. Step 0 has no fault, yet
took 4.56 s in one lab and 3.87 s in the other, so single steps are noisy.

Step 8's miss is the controller's absence, not the relay's. The same step alone (`--start-at 180`, two steps, one run each) took 2.59 s
with no fault and 2.59 s with the relay killed; with the controller dead since the step before, 3.65 s, and 3.66 s with the relay killed
too. Groups keep their last plan, as they are meant to, and it is 25 s old. Planning without the controller was not tried.

## Shorter gaps

Commit e7a0a9d, one lab at a time on a 32-core machine **with other work** (load 11 to 52, the lab's included). Every step
was verified. These do not count, since **the gaps were 3 s**: `make bench BENCH="--compute 3 ring skewed"`.

| 12 steps | three runs | limit | |
| --- | --- | --- | --- |
| larkspur's ring: mean, s | 4.35, 4.32, 4.45 | 5.23, 5.24, 5.19 | met |
| overflow, % | 0.13, 0.12, 0.27 | 3 | met |
| skewed: mean, s | 3.29, 3.32, 3.30 | 4.64, 4.64, 4.65 | met |
| skewed's ring: mean, s | 5.08, 5.64, 5.21 | trees at most 1.05 x this | met |
| skewed: overflow, % | 0.11, 0.11, 0.10 | 3 | met |

One run of each, with the main job's command and `--steps 4 --compute 2`:

| flags | mean, s | floor, s | overflow, % |
| --- | --- | --- | --- |
| `--lanes udp --schedule trees` | 2.99 | 1.88 | 0.29 |
| `--lanes udp --schedule ring` | 4.29 | 3.42 | 0.12 |
| `--lanes tcp --schedule trees` | 8.16 | 1.88 | 4.85 |
| `--lanes tcp --schedule ring` | 8.41 | 3.39 | 16.73 |
| `--reproducible` | 3.62 (1.21 x trees) | 1.89 | 0.16 |
| `--schedule ring --paths direct` | 24.45 | 14.82 | 0.07 |

Where no detour helps (`make bench BENCH=no-detour`, one run), multipath took 5.47 s and direct paths 5.43 s; the limit is 5.70 s.

From PyTorch (`python/benchmarks/versus_go.py --compute 4`; one run of 12 steps, **4 s gaps**), one tensor took 2.86 s and DDP's
buckets 2.78 s, against Go's 2.83 s: 1.01 x and 0.98 x, where the limit is 1.15 x.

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
reordering, but its peaks were 13, 112 and 160 MB. An earlier run (e63f347), four labs side by side at a load of 49 to 117, was far
worse: herd averaged 24.0 s and herd-swing 23.4 s, with steps of up to 71 s ([lanes.md](lanes.md)).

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
| 1007 | 6 | 4.68 | 2.72 | 5.32 | 6.95 | met |
| 1008 | 8 | 2.42 | 1.41 | 3.09 | 4.29 | met |
| 1009 | 6 | 3.97 | 2.55 | 5.03 | 5.61 | met |
| 1010 | 6 | 3.36 | 2.41 | 4.80 | 5.30 | met |

Seeds 1001 to 1006: commit dbe7daa, idle machine. The rest: e7a0a9d, load 16 to 35. Overflow was at most 1.3%.
Seed 1004's ring beat its own floor of 10.55 s; that floor is for the listed order, and Braid picks its own, which is the likely reason.

## Misses

- **Storm's step 8** cost 1.41 s over the run without faults; 1 s is allowed. The likely cause is the stale plan, since the
  controller is down: step 9, with no new fault and no controller, took 4.27 s on a floor of 1.81 s. That was not tested apart.
- **Head-of-line's reorder peak** passed 40 MB in two runs of three ([back-pressure.md](back-pressure.md)).
- **The aim of 2.5 s** for the main job: it takes 2.81 s, of which the commit is about 0.15 s.
- In [cpu.md](cpu.md): allocations per packet, 10 Gbit/s on one lane, an idle relay's CPU among 40, and one noisy plan time.
- **Not measured as the format asks:** storm and the ring (one full run); skewed, the generated scenarios and PyTorch (short gaps).
