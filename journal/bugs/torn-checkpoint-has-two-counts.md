# A torn DiLoCo checkpoint raised `DivergedError`

**Found by** an independent attempt to break [the fix of early exits](loop-that-is-closed-late.md).

**Showed.** A run could not resume if one rank's file was from before the loop, and another's from its first round.

**Cause.** [The checkpoint's count of steps](lost-site-took-the-only-rate.md) had become part of the state, and differed between those ranks.

**Fix.** Ranks at different iterations forget it.

**Cost.** None.

**Test.** `test_a_level_scheduler_is_not_refused_for_its_checkpoint`.
