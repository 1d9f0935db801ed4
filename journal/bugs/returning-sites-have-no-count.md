# DiLoCo's returning sites stop if the members are lost before their first sync

**Found by** reading; whose, was not recorded.

**Showed.** A site returns, and steps its own scheduler until it is level. The other members are lost before its first sync, and return too. It stops with an error, since no site can confirm its count of steps.

**Cause.** Only a site that has not jumped, or a checkpoint, vouches for that count, which is taken after a round's first iteration.

**Open.** Members could put a count into the state that they share. But they share between rounds, before that iteration, so the count would not show whether the scheduler should step in it. That was weighed, and not built.

**Test.** `test_a_level_scheduler_is_not_refused_for_the_loss_of_the_members` in `test_diloco_schedules.py`, which is expected to fail.
