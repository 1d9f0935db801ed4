# A try that was begun again left state behind

**Found by** an independent attempt to get a wrong model from [`iteration(n)`](../positions.md). 800 drawn loops had passed: none had such state.

| Showed | Cause | Fix |
| --- | --- | --- |
| An asynchronous call inside a site stayed one behind: 1,100 for 2,000. With a blocking one, the ranks hung | Only one rank repeated it. The author had argued that waiting for the neighbour's abort was enough | The ranks compare their counts through the store, or lose the job |
| An update by hand, by SAM or inside `backward()` was made twice | Only `Optimizer.step()` was watched, and only if it left gradients | A sample of the weights is compared with the try's first, and with a failed pass's |
| LBFGS was retried from half a step | The search for an optimizer among the callers stopped at the closure | It goes through the whole stack |
| A gradient was doubled | An unused parameter passed for a `zero_grad()` | The optimizer refuses any that it reads uncleared |
| BatchNorm's mean was off by 0.047, and weights under a spectral norm by 0.0007 | The forward pass ran twice | Buffers, and post-local SGD's count, are put back |
| FSDP2's held passes counted twice, and going by the count hung with two groups | A return to an earlier name was taken for a new iteration | A name whose passes are held voids them. A failure and `settle()` end the try in every group |
| A worker thread's sums stayed one behind | Only some ranks repeated its call | A thread that names no iteration may not call on one group in two tries of another's |
| A second retry of one iteration hung | The neighbour's count from the first was still in the store | Each stop has a number |
| A signal in the loader, at one of two shards, hung | It aborted a step, though it had made no call | Such a rank is only late |

**Cost.** A site whose ranks have stopped at different ones of its own collectives ends the run, after 10 s and twice the longest try. [Some scripts cannot be told from right ones](../limits.md#beyond-any-fix).

**Test.** The cases under "restarts" in `test_positions.py`, and `test_calls_inside_a_site_are_not_repeated_by_some`.
