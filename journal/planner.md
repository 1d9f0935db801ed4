# The planner

Every number here comes from the tests and models in `internal/control/planner`, not from the lab.
Inferring shared uplinks, and the linear programs for the ring's order, have since been [removed](smaller.md). Uplinks now [come in the table](many-sites-planner.md).

## One solver for routes and trees

A plan has 50 ms for 6 sites and 200 ms for 12, and must be within 5% of the optimum. A general simplex over
every path or tree is far too slow, so the planner has a small revised simplex that starts from the last
plan's paths and trees, and asks for new ones as link prices make them attractive: shortest paths for routes,
cheapest arborescences for trees. It is feasible after every pivot, so it can stop when its budget of
arithmetic is spent, and a corner solution has about as many trees as there are links. Reduce and spread
trees are separate columns, paired by root afterwards. Multiplicative weights was considered and not built.

Against HiGHS, on 54 random meshes of 3 to 12 sites with missing links and known uplinks (`testdata/exact.py`):

| time over the optimum | mean | worst |
| --- | --- | --- |
| trees, first plan | 1.0000 | 1.0004 |
| trees, over a backlog (delay left out) | 1.0000 | 1.0005 |
| routes | 1.0031 | 1.0246 |
| routes, at most 8 paths a pair, each at least 2.5% (first attempt) | 1.0213 | 1.3567 |

Eight paths are too few for a lone pair among 12 sites. A pair now drops its smallest paths only up to 2.5%
of its rate in all, and keeps at most 16.

`BenchmarkPlan`, one core of a busy machine, full mesh, readings that never stand still:

| ms, mean / worst of 30 | cold | idle | trees | trees and all-pairs streams |
| --- | --- | --- | --- | --- |
| 6 sites | 3.1 / 4.8 | 1.6 / 4.0 | 1.5 / 2.4 | 1.7 / 2.7 |
| 12 sites | 107 / 137 | 62 / 110 | 87 / 102 | 90 / 111 |

**A miss beyond 12 sites,** [since mended](many-sites-planner.md). The dense inverse grows as sites to the fourth power. After six plans, with a
budget 40% above today's, the packing used 99.8% of all capacity at 16 sites, 95% at 20 and 59% at 32.

## Shallow trees are free

A slice loses a little worth for each second between leaf and root. Over 50 draws of six sites on three
continents, the rate was the same to four figures and the mix had about 27 trees:

| cost of a second | leaf to leaf | mean depth of a spread tree |
| --- | --- | --- |
| 0 | 252 ms | 2.52 |
| 0.02 | 182 ms | 1.79 |
| **0.1** | 177 ms | 1.74 |

## What ends a step soonest

`stepmodel_test.go` runs a step slice by slice with the real planner in the loop. Lanes are ideal, readings
are up to 10% off and a round trip late, and each link swings every 11 s on average. "Repairs" makes a slice
that loses a packet wait a round trip. The window is work assigned and not yet back at the first site, in
seconds at the packing's rate. Mean of 24 steps whose floor is 2.18 s (`BenchmarkStepModel`):

| order on a link; seconds without / with repairs | window 0.3 | 0.5 | 0.7 | 1.0 | unlimited |
| --- | --- | --- | --- | --- | --- |
| oldest slice first | 2.72 / 3.13 | 2.74 / 3.08 | 2.83 / 3.11 | 3.03 / 3.29 | 3.37 / 3.67 |
| as they become ready | 2.67 / 3.07 | 2.71 / 3.00 | 2.78 / 3.08 | 2.94 / 3.17 | 3.62 / 3.79 |
| most hops left first | 2.64 / 3.01 | 2.71 / 2.94 | 2.83 / 3.02 | 2.98 / 3.16 | 3.73 / 3.90 |
| **reduce before spread, then oldest** | 2.61 / 3.01 | 2.63 / 2.90 | 2.69 / 2.94 | 2.81 / 3.03 | 3.33 / 3.55 |
| the same, with overflow | 2.51 / 2.97 | 2.49 / 2.80 | 2.51 / 2.79 | 2.56 / 2.81 | 2.67 / 2.92 |

With steady links a step takes about 2.37 s. Swings add 0.3 s, because slices are stranded on a link that has
collapsed, and so a short window wins. Repairs add another 0.3 s. "Overflow" lets an idle link carry, by way
of its far site, edges that would wait 0.1 s longer for their own; the model's version sees every queue
at once, so it is an upper bound.

Choices inside the planner, with reduce first and a window of 0.6 s; compare only within a table:

| 24 steps | steady | noisy | swinging | and repairs |
| --- | --- | --- | --- | --- |
| backlogs ignored | 2.365 | 2.440 | 2.848 | 3.071 |
| evened out over 0.1 s of work | 2.604 | 2.614 | 2.968 | 3.183 |
| over 0.2 s | 2.402 | 2.413 | 2.718 | 2.987 |
| **over what is left, held to 0.4-0.8 s** | 2.371 | 2.390 | 2.687 | 2.958 |
| over 9 s | 2.357 | 2.424 | 2.829 | 3.052 |

| 48 other steps | steady | noisy | swinging | and repairs |
| --- | --- | --- | --- | --- |
| neither of the below | 2.365 | 2.372 | 2.782 | 3.050 |
| 4% of each link kept for first and last hops | 2.339 | 2.350 | 2.777 | 3.015 |
| **1.5 x a link's delay counted as backlog** | 2.359 | 2.365 | 2.746 | 2.981 |
| both | 2.358 | 2.368 | 2.745 | 2.966 |

**A wrong guess.** Keeping part of every link for first-hop and last-hop edges, so that all are busy from
start to end, looked like the main prize. It gains 1% on steady links and next to nothing once they swing; at
20% it loses 0.12 s, and on random meshes with swings it lost 0.03 s. It also triples the program's rows.
It was built in 77d3f3f and removed. Counting delay as backlog was neutral on random meshes (within 0.02 s).

## Herding

`herd_test.go` is a fluid model of three senders and two shared detours, with reports 0.5-0.9 s old and plans
0.5 s late. Time over the floor / share of traffic that changes path each second:

| | steady links | detours take turns |
| --- | --- | --- |
| greedy | 2.711 / 0.619 | |
| **the planner** | 1.021 / 0.015 | 1.020 / 0.117 |
| with corner solutions, not spread over equal paths | 1.025 / 0.020 | 1.035 / 0.146 |
| with demand following the draining backlog | 1.021 / 0.021 | 1.020 / 0.122 |
| with new routes adopted every time | 1.021 / 0.015 | 1.020 / 0.117 |

Planning jointly on capacity does nearly all of it. Holding routes until there is a 6% gain shows no benefit
here; it stays so that 10% noise on a full mesh changes no route at all.

The ring's order comes from a local search, a few linear programs a plan, while idle. On 12 draws of six sites
it scored 97% of the best of all 120 orders; it changes only for a gain of 5%.

## Shared uplinks

Links that are full together prove nothing, since a good plan fills them all. The planner looks for trades:
a full link's capacity falls as its siblings' traffic rises, three times, at the same total. On links that only
swing independently, that alone believed in a false uplink 0.55% of the time. Counting it against an uplink
when siblings come or go and the widest link feels nothing brought that to 0.017%. An uplink is forgotten when
more gets through than it allows, or after 90 s without a trade.

An uplink whose links always start and stop together is never learnt. Their capacities are then their shares,
so the plan is feasible but may not be the best.
