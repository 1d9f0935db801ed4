# Under `hsdp()`, a hook's worker thread used gradients that had not come

**Found by** an independent check of the PyTorch fixes.

**Showed.** A hook stepped an optimizer on a pool's thread, and the weights ended 0.23 off Gloo's.

**Cause.** A use on a thread that was in no pass was taken to show that the pass had raised.

**Fix.** Gradients stay withheld while any thread's pass runs.

**Cost.** A thread that only logs such a gradient during the pass is refused too.

**Test.** `test_a_hook_cannot_use_a_gradient_whose_sum_is_under_way`.
