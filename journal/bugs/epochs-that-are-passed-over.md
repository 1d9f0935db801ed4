# A returning site ran the ends of the epochs that it had missed

**Showed.** By reading, and then by its test: with one `attempts()` for each epoch and a scheduler's step between them, a site that came back in the third
epoch stepped the scheduler twice more. Every site then stopped with `DivergedError`.

**Found by** reading; whose, was not recorded.

**Cause.** It loaded the members' state in the first call, which returned at once, as did the second.

**Fix.** Until a site takes a step with the state that it has fetched, each `attempts()` loads that again.
An independent check then found that a run which resumed at an epoch's end took that epoch's step twice, at every site alike. A checkpoint's epochs now count as closed.
Loading again is right only for a state that was packed as its epoch began, and a checkpoint may be from before what the script does then, such as setting a learning rate.
So if the first site itself passes over epochs, and the script changes the state between them, every site raises.
The check also saw such a site write a checkpoint in an epoch that it passed over. No load can undo that, so `Elastic.passed_over` tells the script, and [one that does not look cannot save](checkpoint-of-a-passed-epoch.md).

**Cost.** One load for each epoch that is passed over.

**Test.** `test_a_site_that_passes_over_epochs_undoes_their_ends`, `test_sites_without_the_checkpoint_pass_over_its_epochs` and
`test_a_run_that_resumes_cannot_end_an_epoch_again` in `python/tests/test_elastic_state.py`.
