# Planning under prices

**Decision.** Prices and the allowed slowdown travel in each site's row. The planner finds the fastest mix as a yardstick, and then the cheapest
whose rate is within the slowdown. Backlogs are evened out under a budget. Code: `planner/thrift.go`, `mesh/price.go`, `least/cost.go`.

## The problem

The fastest plan fills every link, whatever it costs. On Larkspur's links a step sent 19.4 GB between continents where 10.1 would do.

## Choices

| Question | Chosen | The other way |
| --- | --- | --- |
| What the operator says | a slowdown | A budget can be impossible. A price of time is hard to name, and a linear program jumps between corners under it |
| Who knows the prices | everyone, from the table | With only the controller, hosts would undo the plan: they send results over idle links, and dear links are the idle ones |
| Up to 12 sites | the same program, with the pace capped and money as the cost | Searching for a weight of money takes several solves |
| More sites | the forest, with a weight of money that is searched for; a forest that is too slow is blended with the best so far | |
| Backlogs | the fastest mix that costs at most 2% more | With no budget, every correction moves work to the idle dear links |

The yardstick for cost is `least.Cost`, which shares no code with the planner. Money is one more limit there, and Newton's method finds the least that keeps the time.

## Figures

Drawn full meshes, priced by site, by link or by region, with slowdowns of 0 to 1, and a third of the jobs on only some sites (`TestPlansCostNearlyTheLeastThatTheirTimeAllows`):

| Sites; draws | Worst cost over the least | Worst time over that allowed |
| --- | --- | --- |
| 3 to 8; 60 | 1.000 | 1.005 |
| 9 to 12; 6 | 1.000 | 1.006 |
| 13 and 14, by the forest; 4 | 1.068 | 1.026 |

Larger clusters were not compared, since the yardstick counts single links only up to 16 sites.

`billed.json` in the simulator at 1/100, four steps. The bill counts every byte on the links, of which about a tenth is headers, parity and control.

| Slowdown | Sync, s | Least cost | Bill over that | With no controller: sync; bill |
| --- | --- | --- | --- | --- |
| 0, with a budget of 4% for backlogs | 1.84 | 1.46 | 1.10 | 1.99; 0.99 |
| 0.5 | 2.21 | 1.19 | 1.13 | 2.37; 1.07 |
| 1, with a budget of 4% for backlogs | 2.42 | 1.10 | 1.14 | |

### Where the bill goes

Real processes on three cores at 1/100, with a slowdown of 0.5, 2 s between steps, and 30 steps. The bill is every byte on the links, start-up too: 1.421 a step, against a least of 1.189.
Earlier bills of 1.26 to 1.34 times the least were of short runs: two steps give 1.28, since the first probes cost as much as a fifth of a step.

| Bytes, in GB a step at full size | | Why |
| --- | --- | --- |
| chunks | 25.8 | about 4% dearer than the least, by difference: their own headers, and the 2% for backlogs. So results sent over idle links, and detours, are not the cause |
| packets' headers | 1.23 | 4.6% at an MTU of 1,500 |
| probes | 0.72 | before each step, on every link, and four links in five are dear |
| parity; repairs | 0.62; 0.10 | most on the long links, which are dear |
| control | 0.43 | tables do not shrink with the scale |

Each change alone, in the simulator, whose bill leaves out what is sent between steps. The second network is Larkspur's, with the same prices. Sync in seconds, and the bill over the least, of 48 steps:

| | Steady | Swinging |
| --- | --- | --- |
| as before | 2.22; 1.115 | 3.22; 1.110 |
| no parity for chunks on billed links | 2.38; 1.099 | 3.33; 1.100 |
| 0.2% for backlogs, and not 2% | 2.27; 1.102 | 3.30; 1.103 |
| **both** | 2.42; 1.086 | 3.40; 1.087 |
| and a probe only every two minutes (`3676ff53`; removed) | 2.41; 1.084 | 3.71; 1.089 |

With both, real processes take 2.48 s and not 2.34, and are billed 1.372: **1.15 times the least, which misses the aim of 1.10**. With seldom probes too it was 1.13. Headers of both kinds are about 1.07 by themselves.
The time that parity saves is worth about what it costs at a slowdown of 0.5, and more below that, where the trees charge three times as much for a second. Hence `ThriftySlowdown`.

With no controller and no slowdown, steps took 1.08 times as long as with no prices, in the mean of 8 seeds. Money now weighs a quarter as much there, and they take 1.05.

## What we got wrong

- **With no controller, money was first weighed against the median dear link.** That link is idle, so the free ones looked late from the start: a slowdown of 0.5 saved 5% where 25% was there. It is now weighed against a busy link.
- **A dead controller's last rate** was taken for the greatest. It may be slowed already, or date from before the links were measured.
- **A cheap plan is not a cheap stream.** Hosts fill every path that is listed, so one paid 1.14 where 0.67 was planned. A dear path now waits for its turn.
- A budget of 4% for backlogs was spent in every step, on time that nobody had asked for. It is 2%, and less from a slowdown of 0.5 on.

## What is left

- Rings, reproducible sums and rooted operations keep their shapes, and a ring's order ignores prices.
- Probes are 3 to 4% of a bill. A link that the plan spares for its price need not be probed, but the lead does not know which those are.
- Detours under prices have no hysteresis: they are chosen afresh whenever a capacity moves by 1%.
