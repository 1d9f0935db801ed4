# Under Elastic, a held reference to an optimizer's state went stale

**Showed.** A script kept `optimizer.state`, an entry of it or a tensor in it, and reset Adagrad's sums through that. The resets did nothing. Every site was wrong in the same way, so the guard saw no difference.

**Found by** reading, when the same was fixed for `param_groups`. The documents warned of it.

**Cause.** Every site loads the state at the start, and PyTorch's `load_state_dict()` gives an optimizer new objects.

**Fix.** The loaded values go into the old dicts, lists and tensors, by one function that now serves the groups too. An optimizer that overrides `load_state_dict()` still loads in its own way.

**Test.** `test_the_state_of_the_optimizer_that_the_script_holds_is_still_its_state` in `python/tests/test_elastic_state.py`.
