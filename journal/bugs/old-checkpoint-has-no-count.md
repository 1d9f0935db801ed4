# A DiLoCo checkpoint of 0.2.0 can get a level scheduler refused

**Closed** by [comparing the inner rates and carrying the outer](../run-once.md#diloco). The rest of this file is of the design before that.

**Found by** an independent attempt to break the fixes of DiLoCo.

**Showed.** A run resumed amid a round in which a scheduler had stepped. A site with an older checkpoint began that round, and stopped with an error though its scheduler was level.

**Cause.** Those checkpoints lack [the count after the round's first iteration](level-scheduler-at-a-resume.md), so their sites claim a later one.

No fix was tried. To take that count as an upper bound would admit a scheduler that is behind. The site can be launched again.

**Test.** `test_a_level_scheduler_is_not_refused_for_its_checkpoint` in `test_diloco_schedules.py`.
