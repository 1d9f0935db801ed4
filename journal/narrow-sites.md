# Many sites: the narrowest decide

**Decision.** Among many sites a step is as long as its narrowest sites need to send their sums and receive the results. So nothing else may pass through them,
no chunk goes round a queue that every path shares, and no link to them gets so small a part that one chunk takes it half a second.

Figures are simulated unless marked (`scripts/study.sh NAME -gap 6s`); ± is one standard error. A step of `sixteen.json` costs 20 s of CPU and one of `thirty-two.json` a minute,
so **no change had the 48 steps that it should have.** Differences under 0.07 s at sixteen sites, and 0.15 s at 32, may be noise.

## The problem

We sampled the small sites' uplinks every 100 ms, and counted frames by kind and by site.

- In `sixteen.json` the three sites of 25 Gbit/s sent 1.10 to 1.22 times the gradient, where a leaf sends it once. Of that, 0.03 to 0.05 was other sites' detours.
- In `thirty-two.json` links of 10 MB/s were believed to carry 0.7. A link meets a far uplink's queue some 0.3 s before the table tells of it, and took it for its own.
- An uplink was divided by backlog, so a link with two chunks waited 0.8 s. Hosts called that a jam, and sent copies by detours into the same uplink, for the last second of the step.
- An uplink of nearly its links' sum was never told. It overflowed for much of each step, and up to eleven links believed in tenants.
- Gossip was 0.14 of the needed bytes over two steps at 32 sites. Each probe's result hurried a round, and at rest every neighbour sent every row that a site lacked.
- On real processes the first two steps of `thirty-two.json` took 9.5 and 7.6 s, and the rest 5.0 to 5.2. A simulation with no joint probe before the first step had like resends and repairs.
  The code showed three ways to lose that probe: it waited for the site's last link, and a part that was hardly sent, or wholly lost, counted as not slowed.
  After mending those the first step took 5.1 s. But the first run's machine was short of processors and the second's was not, so the cause is not proved.

## Each change by itself

7d852aaf with one change taken out. The columns have 12, 3 and 12 steps, ±0.03, ±0.07 and ±0.01 s.

| Without | `sixteen.json` | `thirty-two.json` | `cloud.json` |
| --- | --- | --- | --- |
| nothing | 4.11 | 4.77 | 2.13 |
| six chunks added to each link's weight in an uplink | 4.15 | **5.25** | |
| a link waits 0.3 s for its siblings before it calls a queue its own | 4.06 | **4.99** | 2.12 |
| a wait that an uplink causes is no jam, and no reason for a detour | 4.14 | 4.89 | 2.12 |
| no detours through narrow sites, nor through any uplink as a step begins | 4.17 | 4.84 | 2.12 |
| a result that leaves its tree pays for its holder's backlog | 4.16 | | 2.13 |
| eight links with one queue show an uplink, however near their sum | 4.13 | | |
| a site is a root only for what it has beyond 1.25 times the rate | 4.12 | | |
| a corrected forest loads no uplink beyond its steady rate | 4.10 | | |
| slices that get their trees in one instant keep their order | 4.09 | | |
| a forest forgives backlog that no mix can make up | 4.08 | | |

The last was removed in e3dc3a3b, which also lets a link that is nearly full itself not wait for its siblings: 4.07 s, and 4.81 in two steps at 32 sites.
The three rows before it show no gain in time. Two stay since they took the small sites' loads from about 1.16 to 1.09 and from 1.10 to 1.06. The order had seemed worth 0.07 s in four earlier steps.
No one of these explains `cloud.json`'s gain. The rules for detours may stand in for each other there.

| Bytes of control and parity, over two steps of `thirty-two.json` and its start | |
| --- | --- |
| before | 0.188, 0.043 |
| rounds of gossip are rationed, and neighbours take turns at sending what a site lacks | 0.088, 0.028 |
| and a slow lane is acknowledged every six packets or 8 ms, not every 2 ms | 0.075, 0.026 |
| and gossip has one forwarder beside small uplinks, fewer rounds at rest, and no parity under 2% loss | 0.068, 0.015 |

Other changes came between those rows. Links behind an uplink also send up to six packets at once, which saves only processor time, and was not timed alone.

## Together

| s; bytes | Before | After | Steps |
| --- | --- | --- | --- |
| `sixteen.json` | 4.34; 0.986 | 4.07; 0.955 | 24; 12 |
| `thirty-two.json` | 5.53; 1.298 | 4.81; 1.110 | 2 |
| `cloud.json` | 2.21; 0.960 | 2.10; 0.945 | 6 |
| generated: 16 unequal sites | 3.58; 0.997 | 3.24; 0.974 | 6 |
| 20 like sites | 2.46; 1.025 | 2.35; 0.980 | 6 |
| 9 sites in a cloud | 1.99; 1.021 | 1.73; 0.996 | 6 |
| 4 sites in a cloud | 2.45; 0.956 | 2.33; 0.948 | 6 |

"After" is e3dc3a3b, which also has other work on the data path. With more of that, a6b04ba4 takes 4.00 ± 0.03 s over 18 steps of `sixteen.json`.

On real processes, with 32 cores, in the shapes of `scenarios/FORMAT.md`. Each figure is one run, and every step was verified. In those marked * the machine's own host was busy.

| s; bytes | 56f416d7, half-way | 645bbdfb | Limit |
| --- | --- | --- | --- |
| `cloud.json` | 2.20; 0.952 | | 2.3; 0.97 |
| `sixteen.json` | 4.77*; 1.011, and 4.29*; 0.976 | **4.30**; 0.962 | 4.2; 0.98 |
| `thirty-two.json` | 6.23*; 1.193 | 4.93; 1.036 | 5.2; 1.05 |

Real processes are 0.1 to 0.2 s slower than the simulator, and we have not found where.

## What did not help

The first five are switches in 2b202fe3. Figures are of three or four steps of `sixteen.json`, against 4.15 to 4.25 s, unless they say otherwise.

| | |
| --- | --- |
| A toll for making a narrow site a parent | 4.23 to 4.31. The trees crowded onto links between wide sites, and detours tripled |
| A soft price on every link's load | 4.15 to 4.23. With a small toll 4.10, but no gain on two generated networks |
| No detours but for a jam | bytes fell by 0.02, and one step took 5.5 s |
| A floor under each uplink's backlog in the plan | 4.31 |
| Less cost of height | 4.26. More, tried later, gave 4.06 against 4.09 in six steps |
| Counting a link as using no more than its backlog | no faster, and at 32 sites repairs rose from 0.003 to 0.02 |
| A longer queue and twice the haste at uplinks | 4.15; 5.09 against 5.06 at 32 sites |
| A window shorter by 0.15 s, or longer by 0.2 | 4.17; 4.16 |

We also thought that a limit which holds work back with no queue could simply be raised. [That was wrong.](bugs/uplink-limit-never-forgotten.md)
Two steps at 32 sites would have shown it, and we had run that change only at sixteen.

## A delegate among 10,000 nodes

Its `Tick` walked all its neighbours after each message. With more than 48 of them, messages that only tell of progress in the open step now share a tick, which waits at most 10 µs for each neighbour.
`TestScaleLeadAndDelegate -sites 32 -relays 8 -hosts 305 -large 2` went from 45% of a core to 21%, one run each on a busy machine; the lead uses 16%. An elastic job's delegate is unchanged, and was not measured.

## Other scenarios, against 9d5efc6

| Mean s | 9d5efc6 | Now | How |
| --- | --- | --- | --- |
| `crowded.json` | 3.88 | 3.77 | 24 steps at 1/40. The least tenant keeps 0.51 of its link, for 0.48 |
| `overlap.json`; `policed.json` | 0.50; 2.69 | 0.45; 2.58 | 24 steps |
| `rough.json`; `gusty.json`; `waves.json` | 2.98; 4.02; 1.48 | 2.77; 3.99; 1.46 | 8 steps |
| `steady.json`; `sick.json`; `skewed.json`, without its streams | 1.87; 2.54; 2.89 | 1.80; 2.49; 2.79 | 12 steps, before this work |
| `one-link.json`; `one-host.json` | 3.23; 1.59 | 3.12; 1.58 | likewise. The tenant keeps 0.33, for 0.34 |
| `herd.json`; `herd-swing.json`; `head-of-line.json` | 11.12; 12.23; 6.61 | 10.65; 12.13; 6.44 | real processes at 1/10, four steps |

Before this work, one run each of `crowded.json` and `overlap.json` was 9 to 11% slower than 9d5efc6's; another seed of the first was not.
At 1/40 on four cores, `head-of-line.json` once took 7.16 s against 6.70. `storm.json`, `exodus.json` and `chatter.json` were not compared here.

## What is left

A narrow site receives little for the first 0.6 s, since a slice waits for the slowest of thirty edges. The commit takes 0.2 s more. Prices for links are not built.
