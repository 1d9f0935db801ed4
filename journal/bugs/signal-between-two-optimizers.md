# A signal between the steps of two optimizers can mix iterations

**Showed** by reading, and then by its test. Each iteration of local SGD makes a call on the world, steps a probe's optimizer, and then trains the model through master copies of its weights.
One rank has a signal after the probe's step, and begins again. Its call is summed with the others' next, and so is every later one.

**Found by** the author of [the comparison after a signal](signal-where-no-model-spans-the-world.md), from a case of an independent tester's.

**Cause.** The ranks show whether any optimizer has stepped since the last commit, and whether one that holds the parameters of a model on the world has. Here all say yes to the first, and no to the second. If the earlier optimizer holds such a parameter, all say yes to both.
With no model on the world, the first optimizer's step is taken for the iteration's end, and `settle()` aborts nothing.

**Fix.** Optimizers no longer say where an iteration ends: [`iteration(n)`](../positions.md) does, and a call after `settle()` without it loses the job. So does beginning again once an optimizer has stepped.
Comparing the number of their steps was weighed, and not tried: it would end plain DDP's run wherever one rank has an optimizer of its own.

**Test.** `a_signal_between_two_optimizers` in `position_ranks.py`; `local_sgd_on_masters_after_another_optimizer` in `setback_ranks.py`.
