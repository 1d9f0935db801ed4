# A signal's flag in a part that holds the model stopped the site

**Found by** an independent check of [the fix for a curriculum](attribute-goes-back-without-its-schedule.md).

**Showed.** An object in the state held the model, and a flag that SIGUSR1 sets. If the signal came in a block that failed, the flag was taken back, and the site stopped as the retry committed. 0.2.0 was right.

**Cause.** The model kept a value in an attribute, so all parts went back, and the retry had to change the flag again.

**Fix.** [That rule is gone.](part-goes-back-without-its-loader.md) By reading, such a flag still stops the site if the attempt has written trained parameters too.

**Test.** `test_one_failure_changes_nothing[flag]` in `test_elastic_bodies.py`.
