# A relaunch ended a run whose epochs are counted by the script and left with `break`

**Showed.** An independent check: with a scheduler's step after each epoch, a site that was launched again in a later epoch made every site raise `DivergedError`,
after its gradients had been in a step or two.

**Found by** an independent check of elastic training.

**Cause.** The site's script begins at epoch 0 with the members' state. It made one attempt in each epoch that it had missed, and stepped the scheduler after each.
`attempts()` was not told where an epoch ends, so it could not [pass over them](epochs-that-are-passed-over.md).

**Fix.** The iterations at which the members left their loops are part of the state, and a site passes over those epochs (`torch/_epochs.py`). A script may still count otherwise, so the step after a `break`
compares the states, and counts at no site if one that has fetched its state is the odd one. If that site has only not come to its own `break`, its loop is ended for it, or it fetches a later state.
Otherwise it stops alone. Fetching again at every `break` was considered, but the site would first have written a wrong checkpoint.

An independent check broke the first form in five ways.
- A site that lacked the run's checkpoint went on with the wrong number of the epoch (`modulo_resume`). That is [a bug of its own](breaks-before-the-checkpoint.md).
- A site that counted batches and returned in the last epoch trained on past the end (`count_last_epoch_two`). Closing steps after a `break` now outlast a mismatch,
  such a site fetches the state and passes over what is left, and `attempts(n)` raises at one that has passed `n`.
- A site with an older checkpoint saved a wrong one before it was found out (`after_resume_older`). If it has missed epochs that nothing counts, and leaves its loop at the first chance, it cannot save a state that it has changed since.
- A loop that was left for an exception, or after every step, was taken for an epoch and passed over (`retry`). With the same end given again it is now none, and a change of the state there is refused.
- The others' loops were ended when the oldest site alone left its own (`retry_alone`). A site now follows only if its state differs.

**Cost.** One or two digests of the state after each `break`, and 56 bytes in each step. A site that counts batches costs every site two attempts, once or at each epoch's end.
A host that withdraws no longer takes a state that is older than its own.

**Test.** `test_a_site_returns_to_epochs_that_are_left_with_break` in `python/tests/test_elastic_state.py`, and `python/tests/test_elastic_epochs.py`.
