# Where no model spans the world, a call that was repeated after a signal was summed with the others' next

**Showed.** With DDP inside each site and one call on the world, every later sum mixed two iterations. With gradients averaged by hand, it mixed two layers. With DDP on halves of the world, and a call on the world inside `backward()`, one half applied a wrong gradient. None gave an error at the time.

**Found by** an independent tester of the clients.

**Cause.** `settle()` took a script for a training one only if a model was on one of Braid's groups. And it left the calls inside a pass to that pass's comparison, which a model on a part does not make with the rest.

**Fix.** A script trains if it has made an optimizer. Any call counts, even in a pass, but for those on the group of a model on a part. So a handler's `settle()` sends every group back, and [a model on a part refuses](signal-beside-a-model-on-a-part.md).
The others may have finished that iteration by themselves. So each group's first step after the signal shows whether an optimizer has stepped since its last commit, and the job is lost unless all say the same (`_script.py`).
The first form did that only where no model had been on the world. An independent attempt broke it with local SGD, and with a warm-up, so it holds for every script.
Another found that this ended plain DDP's run if one rank had an optimizer of its own. Counting only the world model's optimizers then brought the wrong sum back, under master weights or beside a second model. Counting only whether any had stepped missed a second one earlier in the iteration, and leaving it to a pass's comparison missed weights that stood still.
So the ranks show both: whether the world model's optimizers have stepped, and whether any has. The second is left out only in a reduced pass of that model, once an optimizer is known to hold its parameters.
That model alone judges whether a call in a pass needs the abort, but only if no optimizer has stepped between its last pass and the call. [One case is left](signal-between-two-optimizers.md).

**Cost.** Such a signal gives the other ranks an `AbortedError`, and ends the run if any optimizer of theirs has stepped since the last commit, and none of the signalled rank's has. That is needless if it is one rank's own, and the retry begins with a lone call or a broadcast of buffers, or no optimizer holds the model's own parameters. Every optimizer's step is counted, in any process that has a group. Iterations are told apart only by those steps: a script that updates its weights with no `torch.optim.Optimizer` [must go by `settle()`'s count](signal-with-no-optimizer.md).

**Since replaced** by [`iteration(n)`](../positions.md), with which the script says where it is.

**Test.** The four cases of a signal under "No pass of all the ranks" in `setback_ranks.py`; `an_optimizer_of_one_ranks_own_ends_no_retry`, `a_signal_after_an_update_by_hand_stops_nobody`; `test_lagging.py`.
