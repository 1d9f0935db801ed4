# Ends that are added after a `break` do not tell the epoch

**Showed** by reading, and then by its test. A script calls `attempts(elastic.iteration + 8)` with no `epoch`, and leaves each loop after 4 iterations. The run resumes at iteration 8, in its third epoch.
A site that lacks the checkpoint passes over one epoch, gives the members' end of 16, and trains in its second. Unless the iterations that were cut off add up to whole epochs, the ends differ and it stops.

**Found by** the author of [the fix for such ends](ends-added-to-the-iteration.md).

**Cause.** A checkpoint does not say where the run that wrote it used `break`. Until the next one, every site makes the same calls as in a run whose epochs are 8 long, where that site is right.

**Fix.** A site that lacks the run's checkpoint stops alone if it has read `elastic.iteration` in an epoch that it passed over, unless the epoch that it enters has another number. See [epochs](../epochs.md).

**Cost.** That also stops a site whose earlier epochs had no `break`, or that only prints the iteration there. It was first turned down for that reason. `epoch=epoch` lets both in, and so does the newest checkpoint.

**Tried.** To refuse every call after a `break` does not help, since the `break` was in an earlier run.

**Test.** `test_a_site_without_the_checkpoint_gives_no_gradient_in_an_epoch_that_the_others_left_with_break` in `python/tests/test_elastic_relative_ends.py`.
