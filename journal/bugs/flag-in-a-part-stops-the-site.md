# A signal's flag in a part that holds the model stopped the site

**Closed** by [running the script once](../run-once.md), which undoes nothing. The rest of this file is of the design before that.

**Found by** an independent check of [the fix for a curriculum](attribute-goes-back-without-its-schedule.md).

**Showed.** An object in the state held the model, and a flag that SIGUSR1 sets. If the signal came in a block that failed, the flag was taken back, and the site stopped as the retry committed. 0.2.0 was right.

**Cause.** The model kept a value in an attribute, so all parts went back, and the retry had to change the flag again.

**Fix.** [That rule is gone.](part-goes-back-without-its-loader.md) By reading, such a flag still stops the site if the attempt has written trained parameters too.

**Test.** `test_aborts_change_no_bit_of_a_run` in `test_elastic_once.py`, in the forms `stage` and `own stage`.
