# The guard missed drift in DDP's frozen parameters, and after a `join()`

**Showed.** An independent check changed a weight at one site after a `with model.join()` block, and nothing raised. Nor did it for a frozen parameter, or an embedding
with `max_norm`, that changed after the first forward pass. Another found that a DDP model which is a pipeline's stage was never compared.

**Found by** an independent check.

**Cause.** PyTorch lets each rank's forward pass change those parameters, and [comparing them stopped scripts that run on Gloo](guard-misses-models.md), so all were left out. DDP does not note the end of a join.
A stage tells DDP's reducer to expect gradients without a forward pass that says so.

**Fix.** A rank leaves out only what it has seen its own forward pass write (`_written.py`): a frozen parameter whose version or address changed, or whose bits did (the smallest 32 MiB are read around every pass, and the rest before a comparison), and
the rows that have been at `max_norm`. The other ranks still compare those among themselves. [What is left](../limits.md#beyond-any-fix) cannot be told from damage. Braid follows `Join`'s two ends, and the reducer's `prepare_for_backward`.

**Cost.** Frozen parameters are read three times for a comparison, which makes those rarer. An embedding with `max_norm` is read in each forward pass, and adds 16 bytes a row to a comparison.
Two kinds of script that run on Gloo, with ranks that do differ, are stopped with advice: one that trains on after an uneven join with momentum, and one that writes a frozen parameter outside its forward pass, or a large one through `.data` only now and then.

**Test.** `test_drift_is_found_in_frozen_parameters_and_after_a_join`; `frozen_parameters_differ_only_by_their_forward_pass` and the three cases after it in `place_ranks.py`.
