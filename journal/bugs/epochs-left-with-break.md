# A relaunch ended a run whose epochs are counted by the script and left with `break`

**Showed.** An independent check: with a scheduler's step after each epoch, a site that was launched again in a later epoch made every site raise `DivergedError`,
after its gradients had been in a step or two.

**Cause.** The site's script begins at epoch 0 with the members' state. It made one attempt in each epoch that it had missed, and stepped the scheduler after each.
`attempts()` was not told where an epoch ends, so it could not [pass over them](epochs-that-are-passed-over.md).

**Fix.** The iterations at which the members left their loops are part of the state, and a site passes over those epochs (`torch/_epochs.py`). A script may still count otherwise, so the step after a `break`
compares the states, and counts at no site if one that has fetched its state is the odd one. If that site has only not come to its own `break`, its loop is ended for it, or it fetches a later state.
Otherwise it stops alone. Fetching again at every `break` was considered, but the site would first have written a wrong checkpoint.

**Cost.** One digest of the state after each `break`, and 32 bytes in each step. A site that counts batches costs every site an attempt, once or at each epoch's end.
A host that withdraws no longer takes a state that is older than its own.

**Test.** `test_a_site_returns_to_epochs_that_are_left_with_break` in `python/tests/test_elastic_state.py`, and `python/tests/test_elastic_epochs.py`.
