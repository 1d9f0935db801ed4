# A wrapper no longer set the rate of the optimizer inside it

**Showed** with an optimizer that shares its groups with another, and links them again in `__setstate__()` or in a hook after `load_state_dict()`. Its schedule had no effect, at every site alike, so nothing was raised.

**Found by** an independent tester of [the fix that caused it](optimizers-groups-are-replaced.md).

**Cause.** That fix put the old groups back after the load, in the wrapper alone. The inner optimizer had been given the new ones by then.

**Fix.** The old groups take the loaded values before `__setstate__()` runs, so neither it nor a hook sees any others.

**Cost.** It relies on PyTorch's `load_state_dict()` calling `self.__setstate__()`. The tests fail if that changes.

**Test.** `test_a_wrapper_still_sets_the_rate_of_the_optimizer_inside` in `python/tests/test_elastic_state.py`.
