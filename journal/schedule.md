# Who picks a slice's tree, and when

Figures are *virtual*, as in [lanes.md](lanes.md): `larkspur.json`, floor 1.93 s, unless it says otherwise.

## One engine

A ring is the tree whose two halves are chains, a broadcast is a tree with no sums, and so on. So there is one
engine, which sums a slice when its slots are full and passes results on, and the schedules are a few lines each in `assign.go`.

## Agreement

Plans reach sites at different times. The options were to agree on a plan's version for each range of slices, to
make contributions self-describing so that disagreement does no harm, or to let one member decide. Self-describing
sums still leave a site not knowing whom to wait for. So a group's first member tells the others each slice's trees,
13 bytes for 56 kB, and nothing else needs a plan at all. Every chunk carries a hash of its trees and the set of
sites in its sum, so that a bug here aborts the step. The cost is one delay at the start, about 0.05 s.

## How far ahead

| work assigned beyond a slice's own delay | sync |
| --- | --- |
| 0.15 s | 2.82 s |
| 0.3 s | 2.74 s |
| 0.5 s | 2.70 s |
| 0.3 s; 0.7 s, on 24 steps (floor 1.95 s) | 2.75 s; 2.76 s |
| everything at once, on `steady.json` (against 2.02 s) | 2.18 s |
| everything at once, on one swinging step (against 2.93 s) | 3.23 s |

It is flat from 0.3 s to 0.7 s. On eight generated networks, with longer trees, counting the delay twice took
the mean from 1.54 to 1.51 times the floor. The window became twice the delay plus 0.2 s, and [later more](delay.md).

## The order on a link

Most hops to go first (2a3f80e, removed in 10457e5) gave 2.80 s. Sums before results, with a shorter window, gave 2.72 s.

## Dealing slices to trees

A host deals about 65 slices under one plan of up to 60 trees, so a weighted round robin over trees would be mostly
rounding error. The leader instead keeps what each *link* is owed, across plans, and picks the tree that is
furthest behind. Chosen on paper.

## What did not help

| Idea | sync, with / without |
| --- | --- |
| A larger window for the first 150 ms, to fill the pipeline | 2.75 / 2.74 s |
| Assigning the last 0.3 s early, so that the tail is only results | 2.81 / 2.74 s |
| A plan every 50 ms, not 100 | 2.73 / 2.74 s |
| 10 ms of queue at the relay, not 25 | 2.74 / 2.74 s |
| Detours sooner; later | 2.76; 2.71 / 2.70 s |
| A toll on the links that bound the whole step (d97901b) | 2.75 / 2.77 s |
| Chunks sent again from paths with 150 ms of queue, not 500 | 2.76 / 2.77 s, for 15 times the resends |
| Parity whenever a lane has capacity to spare (48 steps) | 2.72 / 2.74 s, for 0.8% more bytes |
| Three times the weight on shallow trees, on generated networks | 1.70 / 1.69 times the floor |

I expected the first two to be the prize. Second and later hops cannot start until the first have crossed an
ocean, however much is assigned, and early assignment gives up exactly the freedom that the end needs.

## Where the rest goes

On `steady.json` a step is 0.58 s over its floor. Read off the links' traces: about 0.12 s is headers, parity and
acknowledgements (8%); 0.05 s the leader's first word; 0.1 s filling the pipeline; 0.15 s the last chunks' flight;
and 0.15 s the commit. Swings add about 0.15 s, mostly where a link falls near the end. No one of these is worth more than 6%.

## On harder networks

Twelve generated networks (seeds 2001 to 2012, four steps each) take 3.91 s on a floor of 2.35 s, so we hoped for more there. Reading the
middle 60% of a step's bytes as its steady rate, the steady part is 3.09 s and the end 0.76 s, the commit included.

| Change | generated | `larkspur.json`, 16 steps |
| --- | --- | --- |
| none | 3.91 | 2.76 |
| the planner is told every true capacity | 3.77 | 2.69 |
| it is told only the shared uplinks | 3.83 | 2.75 |
| a window of 55% of what is left; 0.3 s longer | 3.97; 4.02 | 2.85; 2.79 |
| results that go no further wait behind those that do | 3.90 | 2.74 |
| that, with a window 0.15 s shorter | 3.90 | 2.78 |
| that, shorter still, with parity on every chunk (3.5% more bytes) | 3.85 | 2.76 |
| parity for the first 0.5 s; for longer at the end | 3.90; 3.93 | 2.80; 2.75 |
| detours and resends at the first sign of a queue | 3.97 | 2.76 |
| three times the cost of height; twice that of delay; a shorter horizon | 3.89; 3.91; 3.95 | 2.75; 2.76; 2.78 |
| [trees made at the hosts](no-controller.md), from a fresher table | 3.81 to 3.87 | 2.70 to 2.77 |

Perfect knowledge is worth 3%, and no setting more than that. We had guessed that shared uplinks, which must be inferred, were the main loss.
What is left is delay: a swing takes a round trip to be felt and another to be answered, and a slice crosses four links.
None of these was kept. Nor did we compress: the benchmark's small whole numbers would shrink far more than real gradients do.

The first traces misled us. The simulator added up the times of a link's and an uplink's queues, which made a link behind an uplink
look half as fast, and one step take 14 s. It also drained a queue at the old rate after a swing. Both are mended.

## Late sites

Sites that have entered a step sum the first window among themselves while they wait. More would not help much:
the last site must still send its whole gradient, which alone takes 1.4 s from Seoul. If the leader is last, nothing starts early.

## Reproducible sums

Every input goes straight to the slice's root and is added there in the order of the sites. The bits then do not
depend on which site is the root, so roots, paths and the spreading of results can all still follow the plan. It took 3.49 s against 2.69 s.
