# An elastic site joined the wrong loop, or the wrong run

**Showed.** A site without the run's checkpoint entered the second of two loops that one statement makes, as if it were the first. A second run under the default name joined the first. Their gradients counted.

**Found by** an independent reading of the list of limits.

**Cause.** Nothing told them apart, and Braid guessed.

**Fix.** `Elastic` and `DiLoCo` need `BRAID_JOB`. A site that lacks the checkpoint enters a loop only if that has a number, or follows a numbered one that it has passed over. The watch on such a site's first `break` has gone.

**Turned down, or guessed wrongly.** Both were once called beyond any fix. They cannot be detected, but they can be refused.

**Cost.** One line in the launch, and `epoch=` in a script that resumes. A name or a number that is used twice remains the user's word.

**Test.** `test_a_site_without_the_checkpoint_enters_no_loop_that_lacks_a_number` and `test_a_run_without_a_name_is_refused`.
