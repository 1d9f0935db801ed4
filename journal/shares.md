# Jobs that share links

**Decision.** While two jobs step together, each leaves the other's own links alone unless it would have under an equal part of its rate without them (`planner/rivals.go`).
Weights for jobs are not built. Their design is below.

## Overlapping jobs

With [detours](detours.md), two jobs that overlap each took two of the other's links to spare one of its own. Simulated, on like links, seconds a step of 6 MB for each job; the means of three seeds:

| Sites; jobs | No detours | Detours | **And this rule** |
| --- | --- | --- | --- |
| 4; two of three, which overlap | 2.03, 2.06 | 2.15, 2.15 | 1.98, 2.07 |
| 5; three and four, which overlap | 1.84, 1.49 | 1.64, 1.63 | 1.79, 1.38 |
| 4; all, and a pair | 1.54, 2.99 | 1.94, 1.82 | 1.85, 1.86 |
| 4; all, and a pair whose own link is thin | 2.43, 9.73 | 2.50, 2.64 | 2.52, 2.71 |
| 4; two pairs (one seed) | 2.22, 2.19 | 1.35, 1.40 | 1.35, 1.40 |

The job on all sites is still a fifth slower than with no detours, and the pair beside it two fifths faster. Only starving the thin pair would give that fifth back.

A first form planned a job on just the share of its rival's links that brought it to its part. The thin pair then took 3.75 s, and the other job 2.67: a lower
planned rate is a shorter window, and a link is divided by windows. A toll at the rival's dual prices was not built, since those are degenerate on like links, and a linear program answers a toll with all or nothing.

## A design for weights

A link is divided in two places, and neither knows of jobs: a relay gives each host the same credit for a lane, and a host serves its queues by class. So a job on three hosts gets three times as much.

- **Not by the plan, or by pacing from the table.** An urgent step lasts half a second. The table is 0.1 to 0.2 s old, and a leader has 0.6 s of work assigned already.
- **At the host,** keep a queue for each *flow* (a job, a copy, a publisher, a forwarded port) and destination, and serve them by deficit round robin on their weights. Background traffic becomes a flow of weight 1/20, which replaces `transport/background.go`.
- **To the relay,** the host names, with its request for credit, the sum of the weights of its flows that wait for that lane. A job's weight at a host is its own over its number of hosts at that site.
- **At the relay,** divide a lane's credit by those sums, and give what is unused to the others. That acts within the LAN's round trip, and nobody starves.
- **At third sites** chunks have no credit. A path's window already settles at its rate times a fixed wait, so scale that rate by the flow's part.
- **Weights** go in the cluster file by name or pattern, with 1 as the default. The planner's equal parts in `rivals.go` become weighted ones, from a weight in `JobWork`.
