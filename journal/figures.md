# The figures

A run counts as [FORMAT.md](../scenarios/FORMAT.md) says, and a limit must hold in each of three runs. Every departure from that is stated.
The first two rounds counted only the narrow shape. [cpu.md](cpu.md) has the figures at full rate, the small step, memory, plan time and
40 relays; [planner.md](planner.md) has the distance from the optimum.

## After gossip, uplinks, probes, openings and sealing

1b80a33 against 9d5efc6, three runs each, alternately. [The manual](../docs/performance.md) has the means. The changes were timed apart only in the simulator.

| | 1b80a33 | Limit | |
| --- | --- | --- | --- |
| `larkspur.json`: s; worst step; bytes | 2.50 to 2.53; 3.08; 0.99 | 2.35; 2.8; 0.97 | missed |
| `cloud.json`: s; bytes | 2.285, 2.257, 2.315; 0.96 | 2.3; 0.97 | one run of three is over |
| `sixteen.json`: s; bytes | 4.39 to 4.49; 0.98 to 0.99 | 4.2; 0.98 | missed |
| `chatter.json`, 50 of its 300 steps: mean; worst | 0.302, 0.297, 0.296; 0.40 | 0.30; 0.5 | one run of three is over |
| CPU in `larkspur.json`'s steps, over 9d5efc6's: relays; hosts; emulator | 0.93; 1.0; 0.91 | 0.6; 0.65; 0.4 | missed |

`larkspur.json`'s slow steps are the same in every run: the 1st, 5th, 8th, 11th and 12th, at 2.6 to 3.1 s. Its second step, which took 3.1 to 3.5 s, now takes 2.3 to 2.4.
The limit was set from 2.54 s for 9d5efc6, which took 2.73 to 2.77 s on this machine.

With only the relays' disks added (3156e57), a DDP backward pass waited 2.90, 2.88 and 2.76 s, against 3.02, 2.94 and 2.90. That has not been timed since.

## What the relays' disks cost

`larkspur.json`, wide: six steps with 6 s gaps, timed alternately on an idle 32-core machine. The record of steps and the changes to dialling came in together with the disks, and were not timed apart.

| | 9d5efc6 | 26f651c | 9d5efc6 again | 96efe5d |
| --- | --- | --- | --- | --- |
| mean sync, s | 2.56, 2.57, 2.50 | 2.59, 2.60, 2.52 | 2.54, 2.52, 2.55, 2.60 | 2.54, 2.52, 2.54, 2.50 |
| relays' CPU in the whole run, s | 216 to 240 | 248 to 257 | 214 to 220 | 232 to 245 |
| start-up, s | 3.4 to 4.7 | 6.5 to 6.9 | 3.2 to 3.7 | 4.2 to 6.1 |

Between the two, founders stopped waiting for every starting relay to catch up, and a lost page is asked for sooner. Steps are as fast as before.
**Relays still use 10% more CPU, and start 1.5 s later.** With 36 relays neither showed, and the cause has not been found.

## What the fixes of bugs cost

`larkspur.json`, wide: six steps with 6 s gaps, each verified. Five runs of each commit, timed alternately on an idle 32-core machine. Some smaller fixes came after 94ae9d4.

| | 3e9c037 | 94ae9d4 |
| --- | --- | --- |
| mean sync, s | 2.48, 2.48, 2.50, 2.48, 2.51 | **2.70, 2.63, 2.77, 2.67, 2.74** |
| the first step, s | 2.47 to 2.69 | **3.41 to 3.78** |
| the mean of the other five, s | 2.47, 2.48, 2.50, 2.46, 2.47 | 2.48, 2.44, 2.64, 2.52, 2.55 |
| bytes | 0.979 to 0.982 | 0.972 to 0.982 |
| relays' CPU in steps, s | 131 to 137 | 140 to 148 |
| hosts' CPU in steps, s | 41 to 48 | 43 to 48 |
| start-up, s | 2.3 to 3.4 | 3.1 to 3.6 |

So the mean is 9% slower, and over its limit of 2.6 s. Nearly all of that is a second more in the first step. In a smaller lab, [a starting relay's wait for revocations](bugs/revoked-key-gets-back-in.md) cost that step 0.3 s; [the cause](bugs/first-step-starts-half-measured.md) was found later, in the simulator. With 8 or 10 relays a site, on six cores, the first step was no slower than before and resent no more. With 16, which overloads those cores, that wait made relays refuse calls, and starting took 15 s instead of 4. The other scenarios, Gloo and the real machines were not timed again.

The same again after the next fixes, among them hashes of `src` and `dst`, and relays that keep notes for jobs. The machine was noisier. Smaller fixes came after 982b182.

| | 3e9c037 | 982b182 |
| --- | --- | --- |
| mean sync, s | 2.52, 2.54, 2.53, 2.51, 2.48 | **2.70, 2.67, 2.62, 2.63, 2.71** |
| the first step, s | 2.46 to 2.84 | **3.20 to 3.62** |
| the mean of the other five, s | 2.50, 2.53, 2.46, 2.50, 2.49 | 2.60, 2.48, 2.48, 2.47, 2.53 |
| bytes | 0.978 to 0.983 | 0.975 to 0.982 |
| relays' CPU in steps, s | 133 to 148 | 138 to 165 |
| hosts' CPU in steps, s | 41 to 54 | 45 to 57 |

So those cost nothing more that these runs can show.

And once [the first step](bugs/first-step-starts-half-measured.md) had been mended. Smaller fixes came after e1b00dc.

| | 3e9c037 | e1b00dc |
| --- | --- | --- |
| mean sync, s | 2.57, 2.52, 2.53, 2.53, 2.51 | **2.53, 2.51, 2.53, 2.56, 2.50** |
| the first step, s | 2.50 to 2.71 | 2.43 to 2.77 |
| bytes | 0.981 to 0.987 | 0.988 to 0.994 |
| relays' CPU in the whole run, s | 195 to 230 | 207 to 228 |
| hosts' CPU in the whole run, s | 71 to 100 | 74 to 84 |

And near the end. Later commits changed only how agents and forwarders stop, retries under PyTorch, and turns behind a policer.

| | 3e9c037 | 351246b |
| --- | --- | --- |
| mean sync, s | 2.61, 2.55, 2.51, 2.53, 2.55 | **2.52, 2.49, 2.53, 2.56, 2.57** |
| bytes | 0.983 to 0.985 | 0.986 to 0.996 |
| relays' CPU in the whole run, s | 199 to 224 | 211 to 233 |
| hosts' CPU in the whole run, s | 73 to 97 | 77 to 86 |

So the main job is as fast as before the fixes. It sends 0.7% more, mostly in probes, and the medians of CPU are about 7% higher.
Of the PyTorch client's changes only [one was timed](bugs/nccl-from-three-threads.md). A DDP model with buffers now takes [one more commit](bugs/one-rank-validates-alone.md) in each iteration.
What each fix costs in availability or protocol is in [its own file](bugs).

## The third round

Six steps with 6 s gaps, each verified. Bytes are over the least that an uncompressed all-reduce needs. `bench/run.py main kept tenants gloo --earlier BINARY` measures the lab's rows.
They are **not all from one commit**: after a91fd0a came one rule for slow policers, a leader's window, and two seconds more before another way is tried.

Wide, timed alternately on an idle 32-core machine:

| | c445439 | a91fd0a | limit |
| --- | --- | --- | --- |
| `larkspur.json`: s | 3.38, 3.56, 3.32 | 2.60, 2.52, 2.52 | 2.6 |
| bytes | 1.39, 1.29, 1.31 | 0.98, 0.98, 0.98 | 1.0 |
| relays' CPU in steps, s | 279, 298, 278 | 139, 137, 136 | 0.7 x |
| `policed.json`: s | 8.11, 10.59, 10.38, on another day | 2.65, 2.65, 2.70 | 3.0 |
| bytes | 4.05, 4.39, 4.10 | 1.01, 1.01, 1.01 | 1.15 |
| `crowded.json`: s | 6.10, 5.35, 5.57; the emulator was late | 5.52 (late too), 4.33, 4.62 | +5% |
| what the tenant that had least kept | | 0.51, 0.57, 0.58 | 0.3 |
| `herd.json`: s | 11.51, 11.40, 11.43 | 11.30, 11.36, 11.29 | +5% |
| `head-of-line.json`: s | 6.29, 6.66, 6.82 | **6.85**, 6.91, 6.76 | +5% |

One run each, in the same way, of 25328bc, which is before the rate control's last changes:

| s | c445439 | 25328bc |
| --- | --- | --- |
| `rough.json`; `gusty.json` | 4.51; 5.61 | 3.29; 4.54 |
| `storm.json`; `sick.json`, with 6 s gaps | 4.81; 4.19 | 3.54; 2.81 |
| `one-host.json` in f32 on 8 cores; its bytes | 13.21; 2.53 | 8.56; 0.93 |

On b8377ba, three runs on the idle machine. The runs on one link went side by side.

| | b8377ba | limit |
| --- | --- | --- |
| `larkspur.json`, narrow, its own 12 steps and 22 s gaps: s; bytes | **2.72, 2.80, 2.71; 0.98** | 2.5; 0.95 |
| one link, a policer with a bucket of 250 ms: s; bytes | 2.21, 2.21, 2.31; 1.17 | 2.6; 1.3 |
| one link, a queue of 2 ms: s | 2.90, 2.90, 3.04 | 3.2 |
| beside BBR: s; the tenant's share | 3.69, 3.78, 3.67; 0.33, 0.32, 0.31 | 4.23, 4.22, 4.12 (c445439's + 5%); 0.3 |
| beside CUBIC | 3.57, 3.74, 3.53; 0.36, 0.39, 0.35 | 4.47, 5.00, 4.17; 0.3 |
| BBR's share of a policer | 0.37, 0.31, 0.34 | 0.3 |
| with `share: 0`, BBR's share of a queue; of a policer | 0.85, 0.86, 0.86; **0.66, 0.55, 0.67** | about 0.75 |
| the least share of four clusters | **just under 0.20**, 0.23, 0.21 | 0.2 |

**The first row is a regression:** c445439 took 2.50 s there, on another machine. It is the only row with real gaps, and we have not found the cause.
The simulator cuts every gap to 6 s, so the probe before a step has never been tuned with longer ones.

Gloo, on PyTorch's current release at 1/20, one run each in the form that did best, beside one wide run of b8377ba. These are the README's chart.

| s | Gloo | Braid |
| --- | --- | --- |
| `larkspur.json` | 16.1 (all-to-all, 8 at once) | 2.51 |
| `policed.json` | 15.1 (the same) | 2.66 |
| `crowded.json` | 25.6 (ring, 12 at once); 21.1 in a run whose emulator was late | 4.23 |

The numbers of connections were tuned on `larkspur.json` alone ([peers.md](peers.md)). Not timed again: `overlap.json`, the baseline, and e57b9ff in the lab.

On virtual machines, whose processors differ by up to a factor of two. The runs were taken in turn on one cluster:

| 144 machines | c445439 | a972de8 | limit |
| --- | --- | --- | --- |
| mean sync, s | 3.72; on other days 3.51 and 3.90 | 2.51, 2.47, 2.57 | 2.6 |
| worst step, s | 4.44 | 2.65, 2.59, 3.13 | |
| bytes | | 1.045, 1.036, 1.038 | 1.05 |
| relays' CPU, s | 502 | 381, 370, 370 | |

Then with 40 relays and 16 hosts a site, at 1/4 of the full rate. Between neighbours, all at once, `iperf3 --bidir` gave a median of 1,083 Mbit/s each way, 629 in the worst twentieth and 289 at worst.
A host needs about 550 at that rate. `lane_mbps` was 125. Each is one run.

| 336 machines | e57b9ff | a972de8 |
| --- | --- | --- |
| mean sync, s; bytes | 3.63 | 2.79; 1.06 |
| with a tenth of the relays killed in the fourth step: the mean; that step | 3.53; 3.41 | 2.78; 2.66 |
| with `lane_mbps` 500 | | 3.21; 1.11 |

So 500 is too much at that rate. It stays the default, since at the full rate it gives the same trunks as 125 does here.

DDP and HSDP, with the ranks on half of an idle machine's cores, waited 0.99 and 0.99 times what the Go library did: narrow `larkspur.json` at 1/20, 8 steps, one run. The limit is 1.15.

### Campaigns

On b8377ba, on virtual machines. The product's Go code has not changed since. [causes.md](causes.md) has each failure.

| | result |
| --- | --- |
| 512,000 ordinary simulator seeds | **5 failed**: a site had no plan for a minute. No wrong byte |
| 512,000 elastic seeds | **10 failed**: 6 were the judge's error, and 4 have a replaced host that comes back. No wrong sum |
| chaos, 72 runs: 2,139 faults, 59,555 commits | **2 failed**: one was the judge's error, and in one streams crawled through a starved relay |
| soak: 300 steps at 1/50, a relay fault in one of ten | all verified; mean 2.59 s, p99 3.48, worst 4.29; memory flat; no false alarm. It has no tenants, sick relays or lost site |
| `exodus.json` at 1/50 | 16 of 16 verified; the worst step took 7.43 s |
| a slow host at 1/25 | the step that finds it took **6.94 and 6.52 s**, and later ones at most 4.67, where 5.5 is wanted |

## The second round

**None of these counts in full:** each has fewer steps, shorter gaps or a smaller scale than the format asks. Every step that ran was verified.

The main job, timed alternately on an idle 32-core machine: scale 1/10, the file's 22 s gaps, but **4 steps** a run, where the floor is 1.81 s.

| figure | e57b9ff | 3a4d943, lossless | limit |
| --- | --- | --- | --- |
| mean sync, s | 2.81, 2.70, 2.69 | **2.38, 2.46, 2.45** | 2.5; the aim of 2.3 is missed |
| worst step, s | 3.08, 2.96, 2.91 | 2.47, 2.62, 2.60 | |
| GB on the links | 13.76, 13.78, 13.75 | 12.14, 12.31, 12.27 | |
| overflow, % | 0.20, 0.23, 0.15 | 0.11, 0.13, 0.13 | 1 |
| relays' CPU, s | 137, 121, 122 | 100, 95, 93 | |
| hosts' CPU, s, the lab's own work included | 124, 80, 81 | 96, 90, 90 | |

Over all 12 steps, on 8-core virtual machines at scale 1/40 with 2 hosts a site and 8 s gaps (0531749), the means were **2.58, 2.59 and 2.64 s**, where the floor is 1.89 s.
So a full run may well be a little over the limit. `sick.json` took 2.55, 2.51 and 2.56 s there, and no step of it was more than 0.28 s slower than the same step without faults.

**Uncompressed, the main job has become 9% slower,** where 3% is allowed. Timed alternately, 5 steps with 2 s gaps: 2.73, 2.70 and 2.69 s on e57b9ff, and 2.94, 2.95 and 2.91 s on 8fa3380.
Step 3 is 0.6 to 0.8 s slower in every run, and the others 0.1 s on average. It falls at 14 s in the capacity traces, and sends 2 to 3% more. We have not found the cause.

Also on the idle machine, on d9cd615, uncompressed, 4 steps with 2 s gaps:

| scenario | mean, s | worst, s | overflow, % | limit, s |
| --- | --- | --- | --- | --- |
| crowded, at 1/20 | 3.94, **4.13, 4.15** | 4.56, 4.54, 4.54 | 14.3, 13.5, 14.5 | 4.11 |
| rough | **3.14, 3.56, 3.20** | 3.71, 5.30, 3.48 | 1.4, 2.3, 2.9 | 3.13 |

Ten generated scenarios with tenants, jitter and bursts, on the 8-core machines: one run each, uncompressed, 6 steps with 4 s gaps. The limit is 1.7 x floor + 0.7 s.

| seed | sites | mean, s | worst, s | limit, s | |
| --- | --- | --- | --- | --- | --- |
| 7001 | 5 | 3.29 | 3.67 | 3.56 | met |
| 7002 | 6 | 5.61 | 6.50 | 6.45 | met |
| 7003 | 5 | 4.18 | 4.98 | 4.97 | met |
| 7004 | 12 | | | | **did not start** in 3 minutes; the emulator was 30 ms late |
| 7005 | 4 | 6.17 | 9.18 | 7.67 | met |
| 7006 | 10 | 6.78 | 8.64 | 3.71 | **missed** |
| 7007 | 11 | 9.31 | 14.36 | 4.07 | **missed** |
| 7008 | 3 | 4.85 | 10.84 | 5.53 | met |
| 7009 | 3 | 4.09 | 5.47 | 5.48 | met |
| 7010 | 3 | 5.72 | 8.07 | 7.53 | met |

The three that failed are the three largest. On a busy 32-core machine 7004 did start, and took 8.09 s against a limit of 4.42, so it may not be the emulator alone.

The soak (0531749, eight cores) verified 300 of 300 steps with no abort and no growth, but **fails**: one of its 31 incidents was a false alarm, of an MTU black hole.

The rest of this file is the first round's.

## The main job

`braid lab --scenario larkspur --scale 10 --relays 4 --hosts 4 --seed N`, for N from 1 to 3 (or `make bench BENCH=larkspur`):
12 steps, 22 s gaps. The baseline (2a3f80e) and ef827af were timed alternately on an idle 32-core machine, and all 72 steps
were verified. Three small fixes came later: two to the reason that an abort gives, and one to a cap that a damaged figure could set.

| figure | 2a3f80e | ef827af | limit | |
| --- | --- | --- | --- | --- |
| mean sync, s | 14.62, 14.49, 13.59 | **2.78, 2.80, 2.82** | 3.35 | met; the aim of 2.5 is **missed** |
| worst step, s | 20.52, 22.08, 19.19 | 3.30, 3.12, 3.36 | 4.80 | met |
| floor, s | 2.01, 1.93, 1.95 | 1.90, 1.90, 1.90 | | |
| `wan_bytes` over the least possible | 1.09, 1.09, 1.09 | 1.13, 1.13, 1.14 | 1.25 | met |
| overflow, % | 2.66, 3.72, 3.71 | 0.15, 0.20, 0.22 | 3 | met |
| largest relay, MB | 175, 153, 183 | 123, 94, 108 | | |
| largest host less the lab's 225 MB of copies, MB | 87, 101, 88 | 70, 68, 67 | 406 | met |

The same comparison gave 2.83, 2.80 and 2.79 s on e7a0a9d, and 2.81, 2.89 and 2.80 s on f942cb1.

The mean is 2.80 s against 14.23 s: **5.1 times faster than the baseline**. That is 2a3f80e's default, trees over TCP
lanes; its ring was faster in a short run with 2 s gaps (8.48 s, [baseline.md](baseline.md)).

It is **5.5 times faster than the best peer**, Gloo's all-to-all, at 15.4 s ([peers.md](peers.md)). That run was on a busy
machine, so four steps were run again at a load of 17 to 24, and took 17.2 s
(`go run ./bench/peers -peers gloo-alltoall:8 -steps 4 -compute 2`). Against Gloo's best short run, 12.5 s, the ratio is 4.5.

![Mean sync time of Braid, Gloo and Open MPI](../bench/results/larkspur.svg)

## Storm, the ring and skewed shards

Commits 302c808 and 5b39c0e, timed alternately on an idle 32-core machine at full length, seeds 1 to 3, but with **four labs side by side**, started
7 s apart: storm, storm without its faults, the ring and skewed. All 288 steps were verified. `make bench BENCH="storm ring skewed"` runs them one at a time.

| figure | 302c808 | 5b39c0e | limit | |
| --- | --- | --- | --- | --- |
| storm: mean, s | 4.23, 4.06, 4.06 | **3.88, 3.97, 3.90** | 5.26 or more | met |
| the same without faults | 3.25, 3.26, 3.19 | 3.23, 3.28, 3.33 | | |
| step 1, a relay killed: s over no faults | 0.08, 0.04, 0.09 | 0.13, 0.19, -0.01 | 1 | met |
| step 2, paused | 0.31, 0.07, 0.19 | 0.25, 0.09, 0.13 | 1 | met |
| step 3, two isolated | 0.59, 0.57, 0.41 | 0.52, 0.58, 0.29 | 1 | met |
| step 4, a link cut | 0.78, 0.81, 0.74 | 0.77, 0.97, 0.69 | 2 | met |
| step 8, killed while the controller is down | 1.74, 1.07, 1.37 | **-0.01, 0.29, 0.02** | 1 | met, by [improvising](no-controller.md) |
| step 11, all of a site's relays dead for 5 s: s | 9.09, 9.14, 8.87 | 9.19, 9.62, 10.21 | | |
| larkspur's ring: mean, s | 4.63, 4.60, 4.51 | 4.71, 4.69, 4.55 | 5.36 or more | met |
| skewed: mean, s | 3.56, 3.51, 3.50 | 3.41, 3.47, 3.41 | 4.57 or more | met |
| overflow, the most of any, % | 0.26 | 0.21 | 3 | met |

The last step without faults was slower on the newer commit (3.63, 4.07 and 4.67 s, against 3.02 to 3.18), and so was storm's. Run alone at that point of the
traces, the step without faults took 2.78 to 2.86 s on newer code and 2.83 to 2.86 on the older. So the likely cause is that the two labs' last steps now overlap.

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

[hsdp.md](hsdp.md) has real DDP and HSDP. Before those, from PyTorch (`python/benchmarks/versus_go.py --compute 4`; one run of 12 steps, **4 s gaps**), one tensor took 2.86 s and DDP's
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

- **Head-of-line's reorder peak** passed 40 MB in two runs of three ([back-pressure.md](back-pressure.md)).
- **The aim of 2.5 s** for the main job: it takes 2.80 s, of which the commit is about 0.15 s.
- In [cpu.md](cpu.md): allocations per packet, 10 Gbit/s on one lane, an idle relay's CPU among 40, and one noisy plan time.
- In [full-size.md](full-size.md): 625 machines, sync time at 3 GB, an idle relay's CPU, and cold starts at high rates.
- **Not measured as the format asks:** storm, the ring and skewed (side by side); the generated scenarios and PyTorch (short gaps).
- **Taken on earlier code:** every table names its commit, and only the main job's is within three fixes of the last.
