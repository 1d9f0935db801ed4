# Planning for many sites, and within uplinks

**Problem.** In a cloud a site's links share one uplink, of which the planner knew nothing. And its linear program has a dense inverse with sites⁴ entries:
it was late from 12 sites, and at 32 reached 0.57 of the bound. A plan also had to fit one frame of 64 kB, so five packings of 32 sites would have stopped all plans.

Shares are of a bound by cuts, on true capacities: each site sends and receives every byte, and 2(n-1) bytes cross links for each. The bound is not always within reach.
Times are of one core of a busy machine.

## Uplinks

An uplink that its links could fill is one more row, in each direction, for trees and for routes. Its backlog is its links' together.

| share of the bound | `cloud.json` | `sixteen.json` | `thirty-two.json` |
| --- | --- | --- | --- |
| links alone | 0.65 | 0.68 | 0.39 |
| **and uplinks** | 1.00 | 0.99 | 1.00 |

**A wrong turn.** We first also cut each link's capacity down to its uplinks. The two rows were then equal, the price fell on the link's, and a detour out of the same full uplink looked like a gain.

## A forest in place of the linear program

Beyond 12 sites a mix is 12 equal trees a site (`forest.go`). Each in turn moves its subtrees to the cheapest parents. A row's price is the 32nd power of when it would finish.
Prices are scaled so that the mean tree costs 1, as the linear program's duals are, so that height can be weighed against them.

| first plan; eighth | linear program | **forest** |
| --- | --- | --- |
| `sixteen.json` | 0.93; 0.99 | 0.97; 0.97 |
| 13 sites, full mesh | 1.00; 1.00 | 0.98; 0.98 |
| 20 sites, full mesh | 0.80; 0.95 | 0.98; 0.98 |
| 20 sites, sparse | 0.95; 0.95 | 0.94; 0.94 |
| 32 sites, full mesh | 0.45; 0.57 | 0.98; 0.98 |
| 32 sites, sparse | 0.62; 0.88 | 0.99; 0.99 |
| 32 sites, links and uplinks both tight | 0.47; 0.62 | 0.98; 0.98 |
| ms for `sixteen.json`'s first plan | 79 | 19 |
| simulated steps of `sixteen.json` with stated uplinks, 8 each | 4.52 ± 0.07 s | 4.37 ± 0.03 s |

The forest's steps are quicker although its rate is lower. Our guess is that under load the program's budget runs out before it has allowed for the backlogs.
A first prototype priced links once for each tree, knew no uplinks, and reached 0.97 in 80 ms. Prices must follow each move once there are uplinks, or all 31 children of a tree choose the same cheap parent.

| Variation | 32 sites: mesh; both limits | |
| --- | --- | --- |
| **as built** | 0.978; 0.977 | |
| the 16th power | 0.977; 0.955 | |
| the 64th power | 0.979; 0.993 | but the first plan for 20 sites falls as low as 0.76 |
| 8 trees a site | 0.965; 0.977 | a plan is a third smaller |
| four times the cost of height | | `sixteen.json`: 4.41 ± 0.02 s, no better |

With the forest, most of a resting plan's time at 32 sites went on routes for a ring that nobody had asked for: 40 ms. Those are now revised every 2 s, or when a link comes or goes.

`BenchmarkPlan` at 32 sites, mean and worst ms: cold 74, 86; at rest 30, 83; in a step 59, 98. With streams between all 992 pairs as well, 90, 144.

## Plans that fit

Only a job's first site deals slices to trees, and a site reads only its own routes. So a large plan is cut to that for each site (`controller/copies.go`).
At 32 sites a plan is 27 kB, and ten a second to 31 sites would be 8 MB/s. Now 31 sites get about 100 bytes and their routes.

The other design was a frame for each packing. It needs relays and hosts to put a plan together from parts that may be of different versions, and gains only where one site
leads more than two jobs of 32 sites. There, an even sample of the trees is sent instead. What that costs such jobs has not been measured.

## Where a step goes, and what did not help

All these are simulated, and few: a step of `thirty-two.json` costs a minute of CPU. Compare only within a row.

**`sixteen.json`** takes 4.4 s. The three sites of 25 Gbit/s must receive the whole result, which with headers, parity and control takes 3.1 s.
Their downlinks are full from 0.85 s until the end. Before that there are few results to receive. The last flight and the commit take the other 0.4 s.

**`thirty-two.json`** takes 5.7 s. Results begin after 0.7 s, and then come at 9.8 MB/s where the smallest uplinks' 12.5 would allow 11.4: gossip alone brings a site 1.0 MB/s.
The last slice gets its trees at 4.1 s. The last 3% of the bytes take 0.7 s, on links that are nearly idle.

| Change | `sixteen.json`: without; with | `thirty-two.json` |
| --- | --- | --- |
| The leader's first window grows with the time, so that results need not wait behind a whole window of sums | 4.45; 4.57 (4 steps) | 5.72; 5.75 (2 steps) |
| A forest prefers links that it already uses: 276 in place of 796 | | 5.72; 6.47 (2) |
| Five times the cost of height | | 5.78; 5.74 (3) |
| A hop counts as three chunks' time on its link | 4.49; 4.51 (9) | 5.78; 5.65 (3) |
| **Four chunks, 60 ms a hop, and 2.5 times the cost of height** | 4.49; 4.42 (9, ±0.06) | 5.78; 5.59 (3) |
| the same, from other points of the traces | | 5.75; 5.68 (4) |

We expected the first to be the prize. But the first results are as late with short queues: a slice waits for the slowest of 60 edges, and at these scales one chunk takes 40 to 90 ms on a link.
The second was to make fewer and fuller lanes. But a link that has been believed at twice its capacity then holds a second of work, and resends were four times as many.
The last was kept, although its gain is near the noise, since it costs under 0.01 of the bound. On links of under 1 Mbit/s it cost 0.04, so the chunks' time was then held to 0.25 s a hop.
