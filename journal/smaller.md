# What was taken out, and what had to stay

We switched mechanisms off one at a time, and removed those whose absence no whole run could show. We chose this because reading found little:
there is no dead code (`deadcode` names only the public API and four small helpers of tests), and next to nothing is written twice.
What had grown was the number of rules, each added for a gain that was seen once, in a model or on one scenario.

## One at a time

Figures are virtual, on 968f282. The first two columns are mean time over the floor, on 19 plain and 19 rough networks of the corpus. The rest are
seconds for a step, over eight steps from each of two places in the traces. Runs of `gusty` that should be equal differ by up to 0.12 s.

| Without | plain | rough | the main job | `gusty` | 0.15 of the bytes | |
| --- | --- | --- | --- | --- | --- | --- |
| nothing | 1.469 | 1.525 | 2.44, 2.54 | 4.05, 4.24 | 0.89, 0.97 | |
| shallower trees for short steps | 1.456 | 1.509 | 2.44, 2.54 | 4.05, 4.24 | 0.90, 0.94 | **removed** |
| a level, found from prices, at which backlogs are cut | 1.448 | 1.518 | 2.42, 2.52 | 4.11, 4.33 | 0.89, 0.97 | **now the median** |
| further rounds at a higher level | 1.456 | 1.489 | 2.45, 2.58 | 4.09, 4.26 | 0.89, 0.97 | **removed** |
| inferring shared uplinks | 1.468 | 1.525 | 2.42, 2.55 | 4.17, 4.28 | 0.89, 0.96 | **removed** |
| results that leave their tree | 1.464 | 1.531 | 2.42, 2.57 | 4.22, 4.32 | 0.88, 0.95 | kept, for `gusty` |
| moving subtrees to make a tree shallower | 1.452 | 1.516 | 2.44, 2.53 | 4.25, 4.38 | 0.94, 0.99 | kept |
| sending a slice's trees by two paths | 1.478 | 1.538 | 2.43, 2.54 | | 0.89, 0.96 | kept then, and [removed later](one-rate.md#subtraction) |
| all that was removed (4bb5e88) | 1.448 | 1.529 | 2.47, 2.51 | 4.10, 4.23 | 0.90, 0.94 | |

**Inferring uplinks was worse than useless.** It had only ever been tested on tables made for it. On eight generated networks that do have shared uplinks it believed
in one at some time on each, and was no faster on any: ten steps averaged 4.76, 4.09, 5.77, 5.17, 4.27, 3.53, 3.75 and 6.07 s with it, and 4.71, 4.01, 5.77, 4.71, 4.28, 3.43, 3.61 and 6.07 s without.
The links behind an uplink report their shares of it, and a plan on those is feasible. The planner of 968f282 has it.

**The ring's order** was searched with a linear program for each order tried, and scored 0.974 of the best of all 120. The search that hosts already had for
direct links, given the planner's costs, scores 0.968. There is now one.

**A job with no plan** had three ways to go on: wait, a paced ring, or improvised trees if it was elastic or had once had a plan. Now it always improvises.
With the ring's pace went two of the four guesses for an unmeasured link; the one that is left is `mesh.AssumedCapacity`.

**Kernels.** The adder had one for each type, and the check of the sum had twins for AVX-512. The adder now widens and then adds, with AVX2 alone. The best of twelve timings of a root's whole
work on a slice fell from 3.0 to 2.8 GB/s in f32, and from 1.4 to 1.1 in bf16, on a busy machine. That is under 0.2 CPU-s for each GB, where a host [uses about 4](parallel-host.md).

**Other systems.** Ten files stood in for Linux's calls elsewhere. They were never tested or shipped.

## What stays, though it is large

| | Why |
| --- | --- |
| Two commit protocols over one Paxos, about 1,600 lines each | A fixed job survives the restart of most first hosts if one survivor has not voted, and lets one of two sites abort alone. An elastic job does neither. One protocol would need both, and all its proofs again. |
| Our own lossless coder | On real gradients it is 1.5 to 2.4 times as fast as [`huff0`](compression.md). Without its assembly a root does 0.35 GB/s, not 2.8. |
| Spreading flows over equal paths | It lowers the churn of routes in [the model of herding](planner.md). Single runs of `herd` and `herd-swing` on a crowded machine did not settle it either way. |

## A second reading

We read all of the product but the lanes again, this time for two mechanisms that do one job.

**A message's layout is its type** (`wire/layout.go`). Each message had an encoder and a decoder, and a field was added in three places. An earlier sketch
of one function for both ways had only made them denser. Now reflection makes a layout once for each type, and a type with limits has a `Valid` method.
We hoped for 470 lines and got 257, since the limits still have to be written. The price is one file that uses `unsafe`; plain reflection on every field was not built,
because every host reads a table 25 times a second. Wide integers became numbers of seven bits to a byte, so protocol 1's frozen bytes changed, before its release.

**Planted bugs left the product.** Twenty-nine hooks stood in the adder, the commit and the relay, where every reader had to step over them. The lab now puts the same
code in the same places with `go build -overlay`. The price is that a hook names a piece of text; a quick test says so when that has changed.

**Five more rules went**, and [the table](one-rate.md#subtraction) has them. Taking one out shifted a simulated run by some milliseconds, and a test of sick relays failed. That was a real fault.
A relay under a quota of CPU runs at the start of each 100 ms, and its checkups came every 100 ms, so it answered each at once and went unnoticed for 8 s. Late timers now bring closer checkups.

**Smaller things:** one call keeps any node attached and follows its cluster file, where four copies did; one checker for the fields of files; one line for each diagnosis.

Not done, and why:

| | |
| --- | --- |
| One Dijkstra for the table and the planner | sketched, and about 20 lines shorter than the two |
| Lists of 32 sites everywhere, so that nothing has to widen | every table would be 32 by 32, whatever the cluster |
| One gossip layer under both commit protocols | about 50 lines by our guess, for a new risk in the commit |
| One load generator | `braid bench` paces itself, the lab's worker is told when to go, and the clients of the chaos runs and the audit must only record. The lab and `braid bench` share one oracle, and the simulator now has the chaos runs' number formats |

## The count

Go and assembly outside the tests, the lab and the tools came to 40,220 lines in c445439, and to 41,019 before this work. What is listed here took out about 950, while firewalls,
the one rate for a link and new fixes came in. At 94bd589 it was 40,324, and at f3b8407 40,342.

The second reading brought it to 38,908 at 7b0b2da. Half of that only moved: 509 lines of the lab's commands and of helpers for tests, and 202 of planted bugs, all of which c445439's figure counts too.
The other half is gone: 257 by layouts, 123 by rules, and about 360 by the smaller things. **At that commit the aim, 38,220, is missed by 688 lines.**
What is left shows a gain or keeps a promise. The nearest to going are results that leave their tree (about 120 lines, for 2% of the main job) and the spreading of flows (about 80).
