# After a numbered epoch that was passed over, the iteration was not its end

**Showed** with `start = elastic.iteration` before each `attempts(epoch=epoch)`, batches drawn by `attempt.iteration - start`, and `break`. A site that returned saw 44 where the members had seen 30, and its gradients counted, from the wrong batches.
With `attempts(start + 40, epoch=epoch)` it was refused.

**Found by** an independent tester of [an earlier fix](ends-added-to-the-iteration.md).

**Cause.** That fix looked up the members' `break` only for epochs with no number.

**Fix.** The state lists the iteration at which the members first gave each number. An epoch ends where the next in that list begins.
The list begins at the run's checkpoint. A site that lacks it sees the members' iteration from that epoch on, and before it only an upper bound.

**Cost.** Two integers in the state for each epoch. The state's format changes, so all sites of a run need the same version of the Python package.

**Test.** `python/tests/test_elastic_numbered_ends.py`.
