# A failure or a return turned gradients of zero into none

**Showed.** An independent check, with `zero_grad(set_to_none=False)` and a layer that some iterations skip: a run with faults differed from one without.

**Found by** an independent check.

**Cause.** An optimizer moves a parameter whose gradient is zero, and not one that has none. A failed attempt cleared every gradient to none, and a returning site had none.

**Fix.** A failed attempt leaves zeros where it found them, and which parameters have gradients travels with the state.

**Cost.** None.

**Test.** `test_a_gradient_of_zero_outlasts_a_failure_and_a_return` in `python/tests/test_elastic_state.py`.
