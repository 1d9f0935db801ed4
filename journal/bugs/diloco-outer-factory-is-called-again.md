# DiLoCo ignored a schedule for the outer rate

**Found by** an independent check of the Python package.

**Showed.** A script kept what its `outer` factory made, and decayed that optimizer's rate tenfold. The run ended with the loss of one that did not.

**Cause.** The factory was called again before each fragment's first step, only to get a fresh state. The script then held an optimizer that nobody stepped.

**Fix.** It is called once. The state that it comes with is copied then, and put back before a weight's first step. That was [too early for some](outer-state-is-of-the-old-weights.md).

**Cost.** An outer optimizer that is made with a state, as Adagrad is and SGD and Adam are not, has a second copy of that.

**Test.** `test_a_script_may_keep_the_outer_optimizer_and_set_its_rate` in `test_diloco_rates.py`.
