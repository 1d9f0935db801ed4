# The guard misses drift in DDP's frozen parameters, and after a `join()`

**Showed.** An independent check changed a weight at one site after a `with model.join()` block, and nothing raised. Nor does it for a frozen parameter, or an embedding
with `max_norm`, that changes after the first forward pass.

**Cause.** PyTorch lets each rank's forward pass change those parameters, and [comparing them stopped scripts that run on Gloo](guard-misses-models.md). DDP does not note the end of a join.

**Open.** A frozen parameter's version would not tell an update from damage, as many are made through `.data`. After a join the optimizers' states differ, since some ranks took
fewer steps, so comparing again would stop every run with momentum. Neither has been tried.

**Cost.** None.

**Test.** `test_drift_is_found_in_frozen_parameters_and_after_a_join`, expected to fail.
