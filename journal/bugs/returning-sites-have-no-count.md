# DiLoCo's returning sites stop if the members are lost before their first sync

**Found by** reading.

**Showed.** A site returns, and steps its own scheduler until it is level. The members are lost before its first sync. It stops with an error, since no site can confirm its count of steps.

**Cause.** Only a site that has not jumped, or a checkpoint, vouches for that count, which is taken after a round's first iteration.

**Open.** Members could put a count into the state that they share. But they share between rounds, before that iteration, so the count would not show whether the scheduler should step in it.
To accept it would pass a scheduler that is one step behind, and trade an error for a wrong rate. That was weighed, and not built.

**Test.** `test_a_level_scheduler_is_not_refused_for_the_loss_of_the_members` in `test_diloco_schedules.py`, which is expected to fail.
It hands a member's state to a returning site within one process. A form that killed real sites, in d9ce3b03, depended on their pace.
