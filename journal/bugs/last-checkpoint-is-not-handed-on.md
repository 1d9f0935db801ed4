# A checkpoint of the last epoch was not handed on

**Showed.** An independent trial (`last_checkpoint_at_a`, `last_checkpoint_at_b`): a run was resumed when only some sites had written its last checkpoint. The others trained that epoch again and ended with another model,
or waited for the first site until their timeout.

**Found by** an independent trial of elastic training.

**Cause.** In the document's loop such a site had no epoch left, and never called `attempts()`, which is where the sites agree on a start.

**Fix.** The document's loop always goes through the last epoch. A site that has set `iteration`, and ends or closes with no call of `attempts()`, aborts the start and says why, and those that are behind it raise.
Handing on the state at that moment would not be safe: the script may have changed its model, or destroyed its process group.

**Cost.** One abort as such a site exits.

**Test.** `test_the_checkpoint_of_the_last_epoch_is_handed_on_or_missed_aloud` in `python/tests/test_elastic_checkpoints.py`.
