# Lightning had a rank zero at each site once the world was destroyed

**Found by** an independent check of other trainers.

**Showed.** After `destroy_process_group()`, `is_global_zero` was true at every site.

**Cause.** Its ranks were answered only while the world existed.

**Fix.** They are answered from the last world until another is made.

**Cost.** None.

**Test.** `lightning` in `trainer_ranks.py`.
