# Edges that take detours

**Decision.** An edge of a tree may be any mix of paths through sites outside its job. The planner finds the paths together with the trees. Hosts are told only what
they add up to for each pair of sites, and fill them as they fill a stream's. The window already followed the packing's rate, so it needed no change.

## The problem

A packing used only the members' own links, unless they were not connected at all. So two sites with 10 Gbit/s through a third took 2.7 s a step, and 42 s once a link of 200 Mbit/s joined them.
Chunks did take unplanned detours, but the window was sized for the slow link, and starved them.

## Options

| Option | Outcome |
| --- | --- |
| A window 2 s longer | 42 s became 10, and 8.8 became 2.9. It commits every slice to an old plan |
| Take the ring when its routed rate is higher | 2.7 and 2.5 s, but 2.0 to 2.6 for two of six sites. A ring has one shape for all slices |
| A row for each edge, and a column for each path | Exact, with twice the rows. It is the test's twin |
| A column that moves load from a link to a path | No new rows, but a path may then cross a link that has itself been moved. Not built |
| **Each tree names a path for each edge** | No new rows. An edge's price is that of its cheapest path, so the simplex and the forest share the search |

Paths need pass only through sites outside the job. A member on the way could add its own input, or pass on the result that it holds, over the same links. So a job on all sites is planned exactly as before.
The twin has paths through members too, and on 900 drawn networks of 3 to 6 sites the plan carries 0.998 of its rate on average, and 0.96 at worst. As links were added or made faster, the rate fell by 1.6% at most.
Among 15 sites the forest reaches 0.92 to 0.99 of the linear program.

**Nothing herds,** because paths are chosen on capacity alone. The packer keeps two mixes: one on the paths in force, and one on any. It changes paths only when the second is 4% faster.
Backlog moves the trees, among the paths in force. With no controller, each host deals the spare links to the edges by capacity, widest path first.

Rooted collectives, openings and a result's way down see each edge as one link, as wide as its paths. So they use the paths that were found for all-reduce, which need not be the best for them.

## Results

Mean sync in seconds, first step included, from `braid lab --values floats` on 32 idle cores: bfd7c2bb and ef86adfe in turn, three runs each. Every step was verified.
The first two have `--scale 25 --relays 2 --hosts 2 --lane-mbps 200`, and the others `--scale 100 --relays 4 --hosts 2 --lane-mbps 20 --steps 3 --compute 2`.

| | Before | After | Aim |
| --- | --- | --- | --- |
| `relay-only-site` | 42, in earlier runs | 2.63, 2.54, 2.54 | 2.6 |
| `relay-only-site-1g` | 8.69, 8.73, 8.73 | 2.44, 2.44, 2.46 | 2.4 |
| `steady`, dublin and seoul | 6.44, 6.18, 6.46 | 1.83, 1.78, 1.83 | 1.8 |
| `steady`, oregon, dublin and seoul | 2.74, 2.67, 2.74 | 1.86, 1.87, 1.78 | |

In the simulator the links of the second are full from 0.15 s into a step until its end. Its bytes take 1.94 s, the last chunk's way 0.08, and the commit 0.15.

The rest is from the simulator, against c3e864e9. It includes the lanes' [measure of reordering](reordering.md), which helps where routes differ.

| | Before | After |
| --- | --- | --- |
| 98 drawn networks with jobs on some sites, used for tuning: median over the least time | 1.5 to 1.6 | 1.4 |
| 40 more that were not (seeds from 2000): median, ninth in ten, worst | 1.74, 2.29, 3.60 | 1.39, 1.91, 2.93 |
| `larkspur` on two sites; on three (the planner's change alone) | 9.14; 3.97 | 2.24; 2.19 |
| `steady` on two; on three, with the controller killed after a step | 7.22; 2.93 | 1.97; 1.84 |

Of those 40, four were slower: by 4, 9, 19 and 23%. All four have tenants or rough links. Jobs on all sites did not change by more than their noise (per cent, with one standard error):
`larkspur` -2.8 ± 1.7, `policed` +1.1 ± 1.6, `crowded` +2.4 ± 2.8, `gusty` +1.0 ± 0.9, `sixteen` +1.4 ± 1.3, `head-of-line` -10 ± 12, `herd` -0.1 ± 0.3, `herd-swing` +0.1 ± 0.4.

## What went wrong on the way

Two of the first 28 drawn networks were slower than before.

- **7.6 s became 8.7.** A resend never took the path that had failed it. When a wide link dipped and bounced 67 chunks, the whole queue waited 4 s while they crossed a detour a fifth as wide. Streams had the same fault.
  A path that has over half of the rate is now not avoided, unless it is jammed: 7.7 s, with a least time that had also grown.
- **4.5 s became 6.4.** An edge had one planned path, and a chunk bounced there until the path got a pace. It may now take any detour: 4.4 s.

In the simulator, two of six sites lose about 0.1 s as a step begins: the first window leaves in a burst, queues at the third site, and shrinks. I guessed that a pace would cure that (b64431f4, since removed).

| Two of `steady`'s six | Simulator | Real processes, three runs | Chunks resent |
| --- | --- | --- | --- |
| as kept | 1.81 | 1.85, 1.77, 1.82 | 2 to 4 |
| detours paced at 1.25 times their rate | 1.77 | 1.80, 1.84, 1.91 | 84 to 214 |
| the job's window 0.15 s longer | | 1.85, 1.80, 1.82 | 1 to 53 |
| both | 1.74 | 1.88, 1.79, 1.77 | 4 to 55 |
| twice the queue at third sites | 1.79 | | |
| a first window of 0.7 | 1.81, and 0.05 to 0.12 more in two other cases | | |

Letting an edge's queued backlog count as waiting, a first window of 1.3, a floor under the window, and an opening twice as long each moved those two cases by under 2%.
In the network that was 23% slower, an edge's only path slumped. Unplanned detours for such an edge (e1ae038a, since removed) made that 10%, but gained 1% in all, and cost three of six sites 2%.

## What is left

- A sum keeps to its tree, and its edge to the planned paths, so a path that slumps holds up what was already given to it.
- **Jobs are planned apart,** each as if it had the whole network, and meet only through backlogs. On equal links, in the simulator, a step of each took:

  | Sites; jobs | Before | After |
  | --- | --- | --- |
  | 4; two pairs | 2.73, 2.74 | 2.45, 2.48 |
  | 6; two of three | 2.32, 2.29 | 2.02, 2.02 |
  | 6; three pairs | 2.32, 2.31, 2.36 | 1.80, 1.77, 1.78 |
  | 4; all, and a pair | 3.28, 5.08 | **3.88**, 3.46 |
  | 4; two of three, which overlap | 3.87, 4.16 | **4.16, 4.40** |

  In the last, each takes two of the other's links to spare one of its own. A toll on another busy job's links, at what they are worth to it, should end that. [Another rule](shares.md) has since.
- Two sites could each send their whole input, and both add. That is the same bytes, and one delay less.
