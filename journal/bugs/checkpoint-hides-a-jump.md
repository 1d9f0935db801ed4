# A DiLoCo checkpoint hid that its site had jumped

**Found by** an independent attempt to break [`finish()`](loop-that-is-closed-late.md).

**Showed.** One site finished at iteration 12, and the others at 40. When the run was extended, that site trained at 19 times their rate, and counted.

**Cause.** That its scheduler had yet to be [compared](diloco-rates-after-a-jump.md) was known only to its process.

**Fix.** The checkpoint says so. And a run that is finished while a fragment travels ends at the furthest site's iteration, and not at the round's end, so that site has not jumped.

**Cost.** A run that resumes from such checkpoints alone has no site to confirm its schedulers.

**Test.** `test_a_checkpoint_after_finish_remembers_a_jump` in `test_diloco_schedules.py`.
