# Ends that are added after a `break` do not tell the epoch

**Showed** by reading, and then by its test. A script calls `attempts(elastic.iteration + 8)` with no `epoch`, and leaves each loop after 4 iterations. The run resumes at iteration 8, in its third epoch.
A site that lacks the checkpoint passes over one epoch, gives the members' end of 16, and trains in its second. Unless the iterations that were cut off add up to whole epochs, the ends differ and it stops.

**Found by** the author of [the fix for such ends](ends-added-to-the-iteration.md).

**Cause.** A checkpoint does not say where the run that wrote it used `break`. Until the next one, every site makes the same calls as in a run whose epochs are 8 long, where that site is right.

**Open.** Two refusals were worked through. Each stops right scripts, and far more often than this occurs.
- To stop a site that lacks the checkpoint once it has read `elastic.iteration` also stops one that only prints it. After a lost job the sites' checkpoints often differ.
- To stop the run that leaves such a loop early ends one that uses `zip` with its loader, at every site, as soon as an attempt fails.

`attempts(n, epoch=epoch)`, which the documents ask of every script that uses `break`, rules it out. So does the newest checkpoint at every site.

**Test.** `test_a_site_without_the_checkpoint_gives_no_gradient_in_an_epoch_that_the_others_left_with_break` in `python/tests/test_elastic_relative_ends.py`.
