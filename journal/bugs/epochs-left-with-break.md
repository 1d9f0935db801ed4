# A relaunch ends a run whose epochs are counted by the script and left with `break`

**Showed.** An independent check: with a scheduler's step after each epoch, a site that was launched again in a later epoch made every site raise `DivergedError`,
after its gradients had been in a step or two.

**Cause.** The site's script begins at epoch 0 with the members' state. It makes one attempt in each epoch that it has missed, and steps the scheduler after each.
`attempts()` is not told where an epoch ends, so it cannot [pass over them](epochs-that-are-passed-over.md), nor tell those steps from the one that the members take too.

**Open.** No fix has been built. A site could fetch the state again whenever it comes back to `attempts()` before its first comparison. That would serve this loop, but not one
that counts batches, and with epochs of one step the site might never get in. A loop that calls `attempts((epoch + 1) * steps)` is not affected.

**Test.** `test_a_site_returns_to_epochs_that_are_left_with_break` in `python/tests/test_elastic_state.py`.
