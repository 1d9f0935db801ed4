# A group of the optimizer that the script held no longer set the rate

**Showed** with `group = optimizer.param_groups[0]` before the loop, and `group["lr"] = ...` in it. That works on Gloo. Under `Elastic` it had no effect, at every site alike, so nothing was raised.

**Found by** an independent tester of the clients.

**Cause.** Every site loads the state at the start, and PyTorch's `load_state_dict()` makes new groups.

**Fix.** The loaded values are put into the old groups, and the optimizer's `__setstate__()` is given those in place of the new. An optimizer that overrides `load_state_dict()` is left alone, since it may have given the new groups to one that it wraps.

**Tried.** To put the old list back after the load [broke some wrappers](wrapper-loses-its-inner-groups.md).

**Cost.** None. But if an optimizer overrides `load_state_dict()`, a group that the script holds is still replaced, as PyTorch does it, with no error.

**Test.** `test_a_group_of_the_optimizer_that_the_script_holds_still_sets_the_rate` in `python/tests/test_elastic_state.py`.
