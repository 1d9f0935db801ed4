# A second `state_dict()` before a `break` spoilt the first

**Found by** an independent attempt to break the fixes of DiLoCo's loop and schedulers.

**Showed.** A DiLoCo checkpoint that was taken in the loop and saved after it said iteration 34, and held the common model of 20.

**Cause.** Its tensors are the model's. Only the last dict was given copies before the model became the common one.

**Fix.** Every dict since the last iteration began was. Now [a `break` leaves the model alone](loop-that-is-closed-late.md), and none needs copies.

**Test.** `test_diloco_breaks.py`: `test_every_checkpoint_before_a_break_keeps_the_sites_own_model`.
