# Jobs that share links

**Decision.** Each *party* (a run, or a copy, version or stream that has a weight) has its own queue at every lane, and the lane takes from them by start-time fair queueing (`relay/shares.go`).
Chunks carry their party and weight, so third sites need no settings, and a new weight holds from the next chunk. A host gives each party a class with its own credit and path windows (`transport/parties.go`).
This replaces the lanes' fixed seven to one between collectives and streams.

Apart from that, while two jobs step together, each leaves the other's own links alone unless it would have under an equal part of its rate without them (`planner/rivals.go`).

## Weights

A relay gave each host the same credit, and served one queue. So a job on three hosts got three parts.

| Question | Chosen | The other way |
| --- | --- | --- |
| Where to divide | in the lane's queue | *By the plan or the table:* those are 0.1 to 0.2 s old, and an urgent step lasts 0.5 s. *By credit alone,* as we had first designed: a host may always queue one chunk, so on a slow lane hosts still count, and third sites have no credit |
| Several jobs on a host | three classes for jobs and two for named bulk, lent to whoever is sending | Credit by party needs counters that both ends create and forget. Round robin at the host needs to know how many of a job's hosts want that lane |
| A party's credit | the larger of its weight's part and what it has lately had | By weight alone, a heavy trickle would leave a light flood a hundredth of the window |
| Background traffic | stays paced at the host, unless it has a weight | That pace also knows uplinks, and the links that a step is about to use |

Real processes on three cores, at 1/50 and 1/100, in seconds:

| | Before | Equal parts | With a weight |
| --- | --- | --- | --- |
| A step of 10 MB, 0.98 alone, beside a job on one host a site | 1.59 | 1.57, 1.54 | 1.14, 1.06 (10) |
| The same beside three hosts | 2.21 | 1.59, 1.60 | 1.09, 1.10 (10) |
| A version of 30 MB for five sites, 2.2 alone, beside a job | 59.5 | | 3.3, 3.5 (4) |

[The manual](../docs/sharing.md#choosing-a-weight) has other sizes. Larkspur alone, at 1/100 with 2 relays and 2 hosts and in turns, took 2.75, 3.00 and 3.02 s before, and 2.99, 2.93 and 2.92 after.
Its relays used 39.4, 42.0 and 43.3 s of CPU before, and 42.2, 41.2 and 38.6 after. In the simulator, the old code with only the new encodings gave the same figures as the new, in the lone jobs that we compared.

### On drawn networks

`TestWeightSeeds` has links of 1 to 4 MB/s, where one chunk is up to 57 ms. Each row adds to the last. The measure changed on the way, so compare only within a group.

| Measure | Change | Networks over 15% off; the worst |
| --- | --- | --- |
| chunks sent in 6 s; 24 networks | fair queues | 5; 52% |
| | a leader's window goes by its own job's work | 5; 129% |
| | a path window for each class | 6; 87% |
| | those keep four chunks at a contested third site | 3; 88% |
| results at all hosts in 6 s; 32 | the same | 6; 65% |
| | a party that rests keeps its debt | 6; 67% |
| results at the last site in 6 s; 32 | the same | 5; 44% |
| | a leader assigns for twice its share; or 1.25 times | 3; 29%, or 2; 33% |
| the same in 12 s; 60 | 1.5 times | **3; 31%**. The median is 2% |

The 60 were not drawn again after the two mends below, or the one that follows here. Over 48 s two of those three came within 9%. **One stays 29 to 44% off** (seed 45): its lightest job has 14 to 16% of the results for a weight of 11%. There a link of 1 MB/s has three lanes, and the heaviest job
often has no chunk waiting at one. A credit of two chunks for each contested lane did not mend that, and was kept only because it follows from the same reasoning: of seven hard networks it moved five nearer and two further.

### What we got wrong

- **Leaders had been dividing one window among all jobs on the same sites,** by the bytes that each had left. A small step beside a large one got the least window there is. Our first test hid that, since its sizes followed the weights.
- **Most of the error was the measure's.** A light job's window takes seconds to fill, so it sends well ahead of its results. A log of each lane showed 0.9, 0.6 and 0.3 MB for weights of 3, 2 and 1, in a run that seemed 33% off.
- **Weights of 100 and 0.01 starved the light job:** a chunk in minutes. Hence the floor of a fiftieth.
- **A class was first free after a second without a chunk.** Behind a slow card a large job's chunks wait longer, so a small job took its class and queued behind it. It is now free once its last chunk is done.
- **Six more bytes in a header failed a test of slow hosts.** The cause was older: a lane's late report was divided by too short a time, so a link seemed twice as wide. Mending that took the step from 1.04 to 1.51 s to 0.98 to 1.08, over 16 seeds.

### What is left

- Uplinks and hauls are divided among links by backlog, and `rivals.go` by equal parts. Neither knows of weights.
- A launch of PyTorch that spans sites does not put `BRAID_JOB` in its name.
- Chaos runs draw no weights. The simulator's random runs do.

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

## Fetches keep an eighth

[The midway check](midway-check.md) found by reading that `Fetch` and a returning site's state are in the plain party, whose fixed weight left them 1.4% of a lane beside ten jobs. bfd7c2bb gave them an eighth.
Relays now raise that party's weight to a seventh of all the others'. Giving them the job's own badge was not tried: they would queue with its chunks, and slow the members.
