# A signal between the steps of two optimizers can mix iterations

**Showed** by reading, and then by its test. Each iteration of local SGD makes a call on the world, steps a probe's optimizer, and then trains the model through master copies of its weights.
One rank has a signal after the probe's step, and begins again. Its call is summed with the others' next, and so is every later one.

**Found by** the author of [the comparison after a signal](signal-where-no-model-spans-the-world.md), from a case of an independent tester's.

**Cause.** The ranks show whether any optimizer has stepped since the last commit, and whether one that holds the parameters of a model on the world has. Here all say yes to the first, and no to the second. If the earlier optimizer holds such a parameter, all say yes to both.
With no model on the world, the first optimizer's step is taken for the iteration's end, and `settle()` aborts nothing.

**Open.** Comparing the number of steps was weighed, and not tried. It would end plain DDP's run wherever one rank has an optimizer of its own, and would not help where nothing is aborted.
Step all the optimizers together, at the iteration's end.

**Test.** `test_a_signal_between_two_optimizers_mixes_no_iterations` in `python/tests/test_lagging.py`.
