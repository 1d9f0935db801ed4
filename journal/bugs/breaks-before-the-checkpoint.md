# A site without the checkpoint cannot join a resumed run whose epochs end with `break`

**Showed** in [the fix for such epochs](epochs-left-with-break.md). The site stops alone, with an error that says what to do, each time that it is launched. So does one whose hosts have checkpoints of different epochs.
Until then its gradients count, from the right state but with the script's wrong number of the epoch. It cannot save a wrong checkpoint, unless its script keeps the generator in a variable and never looks at `passed_over`. The error says to remove that.

**Cause.** The job's state says where the members have left their loops, but a checkpoint does not, so nothing counts the epochs before it.

**Open.** The site could load the state again after each `break` that the members do not share. But it learns that only in the next step, when its script may have written a wrong checkpoint.
A checkpoint that held those iterations would do, and needs a new part of the API.

**Test.** `test_a_site_without_the_checkpoint_passes_over_epochs_that_were_left_with_break` in `python/tests/test_elastic_epochs.py`.
