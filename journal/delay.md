# The delay of a step

A result is no longer bound to its planned tree: each holder decides afresh how it goes on. A slice's trees are sent by two paths, small urgent
frames share their parity, and the leader assigns further ahead. We chose these because a step on a restless network is held up by single links that have shrunk or
gone dark since its slices were assigned. They help `gusty.json` and the lossy codecs. **They do not bring `gusty.json` or `rough.json` within their limits, nor the main job to 2.3 s.**

Figures are *virtual*, as in [lanes.md](lanes.md), unless they say otherwise. Single steps differ by up to a second, so a mean of six is good to
about 0.1 s, and one of twelve to 0.05 s. The main job is imitated with `-shrunk 0.85`.

## A bug came first

int4 took 1.24 s, and about 500 chunks a step were bounced and sent again. Printing each link's estimate beside its true capacity showed the fastest
two held at 13% and 22%, for several steps. A trunk of many lanes is believed up to three times what one lane found, and the very row that widened it, which has that
figure, was skipped. Mending it (d98dbdb) took int4 to 0.91 s, int8 from 1.38 to 1.24 s, and the bounces to 80. Those that remain are chunks on detours that waited
400 ms at a third site's relay.

## What holds up the last slices

We traced the last slices hop by hop. On `gusty.json` they waited 0.4 to 0.8 s in one host's queue, or as long on one link. In mid-step, links with a queue at their
hosts ran at 92%, but 46% of the capacity had no queue and ran at 54%. A pair of trees uses ten links of thirty, so one dark link holds a third of the window.
In one step of `rough.json` the leader's assignments to one site took 2.8 s to arrive, and the step took 5.06 s. That is why they now go twice.

## Options, six steps each

| Change | gusty | rough |
| --- | --- | --- |
| none | 4.51 | 3.12 |
| a window that grows by the backlog of slow links | 4.53 | |
| a probe of every used link each 250 ms | 4.55 | |
| parity for the last 1.2 s, not 0.7 | | 3.04 |
| an idle lane sends its urgent frames again: if it has seen bursts; always | | 3.25; 3.10 |
| **assigning 0.5 s ahead, not 0.2, with longer parity** (two builds). The rows below add to this | 4.35; 4.43 | 3.14; 3.41 |
| detours at 30 ms of gain, not 100 | 4.32 | 3.11 |
| that, and detours that count work which is only owed | 4.54 | |
| that first, and: lanes bear 500 ms of silence; height costs three times; 50 ms of queue at relays | 4.40; 4.48; 4.38 | |
| a longer horizon for the planner, and later detours | 4.39 | 3.14 |
| an urgent chunk that is 60 ms overdue goes by a second path | 4.67 | 3.40 |
| 80 ms overdue, and only by a path that is idle | 4.34 | 3.16 |
| results take the soonest tree by the table, at a toll of 0.1 s; 0.25 s | 4.55; 4.44 | 3.38; 3.22 |
| at 0.1 s, and a host counts what it has diverted | 4.40 | 3.34 |
| **that, but the toll is low only when the host's own queue is over 150 ms** | 4.24 | 3.10 |
| over 70 ms; or assigning 0.9 s ahead | 4.40; 4.35 | 3.18; 3.22 |

We expected second copies to be the cure for outages. But at the tail the links are still full, 5,000 chunks a step were overdue, and their copies made more of them so.
Free choice for results also lost: all sites read one table, and fell on the same link. The losers were rough trials, and their code was not kept.

Bundles took int4 from 566 to 503 MB of shards a step, and int8 from 1,005 to 945. Longer slices would do the same, but one with a NaN must travel exactly and still fit a frame.
The commit stays at 0.15 s, which is [its bound](commit.md). Shallower trees for the last slices were not built: a higher cost of height gained nothing above.

## All together

Both columns have the bug mended. Real runs are on an idle machine at 1/10, one run each of six steps 2 s apart (three steps for overlap).

| | virtual, 8 to 16 steps: before | after | real: before | after (a6a08bc) | limit |
| --- | --- | --- | --- | --- | --- |
| gusty, raw | 4.49 | 4.27 | 4.86 | 4.48 | **3.95** |
| rough, raw | 3.22 | 3.13 | 3.23 | 3.22 | **3.12** |
| larkspur, raw | 2.70 | 2.67 | 2.85 | 2.80 | |
| the main job | 2.39 | 2.42 | | 2.51 | **2.5** |
| int8 | 1.23 | 1.18 | | 1.25 | 1.3 |
| int4 | 0.97 | 0.87 | | 0.94 | 1.05 |
| overlap | 0.47 | 0.50 | | 0.54 | 0.6 |

With results kept to their trees, gusty took 4.35 s against 4.24, and rough 3.26 against 3.22.

a6a08bc assigned 0.45 s ahead, and probed links that a backward pass uses only lightly (1922465). Both cost the ordinary day, so both were taken back:

| virtual | gusty | rough | the main job | overlap |
| --- | --- | --- | --- | --- |
| a6a08bc | 4.27 | 3.13 | 2.42 | 0.50 |
| 0.3 s ahead | | 3.20 | 2.37 | 0.50 |
| **and no probes of lightly used links** | 4.31 | | 2.35 | 0.47 |

Probably a probe's queue meets the last slices. A link that is half used, or has slumped, is still probed. The last row has not been run on real processes.
