# A part of the state went back, and the loader that it drove did not

**Closed** by [running the script once](../run-once.md), which undoes nothing. The rest of this file is of the design before that.

**Found by** an independent check of [the fix for a curriculum](attribute-goes-back-without-its-schedule.md).

**Showed.** A trainer in the state held the model, and drew one batch for each iteration from a generator. The model kept an auxiliary loss in an attribute. Each failure skipped a batch, at every site and with no error.
A curriculum that doubled a loader's batch size did so again for each failure. 0.2.0 was right.

**Cause.** Any changed attribute made the parts go back that could, and left the others. The retry then did the work again.

**Fix.** That rule is gone. The other parts go back only with trained parameters.

**Cost.** A curriculum that sets an attribute once [stops the site](torn-check-stops-right-programs.md), or [loses a reset](buffer-reset-is-lost.md).

**Still open.** If the attempt has also written weights, the trainer goes back with them, and the batch is skipped as before. A draw changes nothing that Braid can see in the loader.
A stop for every part that holds a generator would end right runs that only clamp their weights.

**Test.** `test_aborts_change_no_bit_of_a_run` in `test_elastic_once.py`, in the forms `draw and write` and `stage`.
