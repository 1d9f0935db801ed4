# A small step in three delays

A step of 4 kB took five one-way delays: the leader's assignment, the sum, the spread, the vote and the acceptance. On Larkspur that is 0.38 s, whatever the size up to 4 MB.
Now each step carries the **opening** of the next: how much may go straight to every site, and trees for the first tenth of a second. The commit is as it was.

Figures are virtual, from `TestCalls` and `scripts/study.sh`.

| Larkspur at its full rate, medians of 6 to 12 | before | openings | and more parity | limit |
| --- | --- | --- | --- | --- |
| 4 kB | 0.377 | 0.264 | 0.264 | 0.28 |
| 1 MB | 0.381 | 0.271; mean 0.31 | 0.271; mean 0.27 | 0.28 |
| 4 MB | 0.396 | 0.296; mean 0.35 | 0.297; mean 0.30 | |
| 16 MB | 0.584 | 0.429 | 0.371 | |
| 100 MB, of which 85 travel | 0.626 | 0.571 | 0.456; mean 0.50, worst 0.73 | 0.56 |

| Elsewhere | before | after |
| --- | --- | --- |
| `chatter.json`, mean of 100; worst (before the parity) | 0.336; 0.42 | 0.264; 0.36 |
| `sixteen.json` at its full rate: 4 kB, 1 MB, 8 MB | 0.57, 0.58, 0.64 | 0.37, 0.37, 0.49 |
| `cloud.json`: 1 MB, 8 MB | 0.38, 0.39 | 0.27, 0.32 |
| Larkspur at 1/1000, means of 48: 16 kB, 64 kB, 256 kB, 1 MB | 0.59, 0.96, 1.48, 2.57 | 0.46, 0.72, 1.38, 2.47 |
| the main job, 48 paired steps | 2.554 | -0.025 ± 0.017 |

On real processes, in one run of 100 steps on a busy machine, `chatter.json` took 0.297 s, and 0.365 at the 99th percentile. Its limits are 0.30 and 0.5.

The price is bytes: what goes direct is sent sites / 2 times as often as it need be. That is at most what the narrowest link carries in about one delay.

## How members agree

| Option | Why not |
| --- | --- |
| A constant size, as the first prototype had | 1 MB is nothing on Larkspur, and seconds on a slow link or from 512 groups |
| Each member reads its own copy of the plan | Plans change most just before a step, when probes report. Members would then differ, and abort |
| The leader sends fresh trees between steps | No message can tell all members at once to switch. They would have to guess, and undo a wrong guess: tasks in flight, residuals, slots. Not built |
| **The last commit carries it** | Chosen. The commit is the one moment that all are known to share |

No member votes without the opening, and its hash is in the digest. It comes from the leader, whose input takes as long anyway.
The cost is that it is one step old. We feared that for the main job, with its gaps of 22 s. But the first prototype, which had fresh trees by a trick, gained the same 0.03 s:
the links were idle for that time, so even poor trees gain, and the planner evens out the backlog.

A view's first step has no opening. `TestASiteLeavesAtNoCost` noticed, as the steps around it grew faster. So group *g* may then send 64 KiB / (*g* + 1) direct.

Whether an operation goes direct depends on those before it in its group. If members' calls differ, a later one could then seem to have come by another tree, and be reported as a fault of the sum.
So messages carry a hash of the earlier specs.

The assignment had a second use, which a campaign of seeds showed by a hang: it is how members hear of an operation that only the leader has. So the leader still sends an empty one.

## What goes direct

As much as every link, uplink and host can carry in the time that the best star's second hop would take: 8 MB on Larkspur, 13 kB on six links of 4 Mbit/s.
Each group gets an equal share, among all that the job may have. We thought of learning the shares from the last step, but DDP alternates a scalar in one group with gigabytes in all.

- On `cloud.json` with one host a site, 8 MB first took 0.84 s. Five copies overflowed the host's connection to its relay. Hence `hostBurst`.
- Every site adds the same terms in the order of the sites, so the bits are those of a `Reproducible` job. Weights are applied where the sum is, as there.
- A sum that a lossy codec rounds never goes direct, since each site would have its own term exact. We first sent those exactly instead, which was faster, but a job's rounding then followed the weather. They take four delays.

## Which trees

The plan's trees are for the greatest rate, and up to five hops deep. An opening is made by giving each of 64 parts whichever finishes it soonest, of the stars and of the plan's trees.
On Larkspur about nine in ten are stars, and the first are round the two central sites. Parts of less than a slice misled it on slow links.

This holds for small steps. [Large ones](the-tail.md) have since been given the plan's trees, and no early detours.

At the start of a step the table shows no backlog, so every detour looks idle, and they add 2 to 15% to the bytes. Keeping an opening's chunks off them (476b610c) was still worse, on links that swing:

| Means of 24 | detours | none | only behind 0.25 s of backlog |
| --- | --- | --- | --- |
| 100 MB at 1/4 | 0.508 | 0.517 | 0.534 |
| 64 kB; 256 kB at 1/1000 | 0.88; 1.58 | 0.94; 1.75 | 0.98; 1.68 |

## Parity

A quarter of the 1 MB steps, and nearly all of 100 MB, waited a round trip for one repair. Parity left one chunk in a thousand to be repaired, and such steps have 540 to 15,000.
A margin of 4.5 deviations in place of 3 mends that, but costs the main job 2.7% more bytes and 0.065 s. So only a lane's first 0.3 s after a rest gets it, which leaves the main job's bytes as they were.
