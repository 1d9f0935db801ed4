# A job was lost for a group that it did not have

**Showed.** Sites of two and three hosts had three groups. Each lost its last host, and the job was lost, though every group had a holder.

**Found by** an independent check, on real processes.

**Cause.** It looked at groups up to the least common multiple of the sites' sizes.

**Fix.** Hosts tell each other the highest group that any has opened or asked for, in one more field of the notice. Only those count, and at least one for each host, but never more than `Groups` if that is given. The first fix lacked that bound, as a second check found (`TestAJobIsNotLostWithAHostThatHasNoGroup`).

**Test.** `TestAJobIsNotLostForAGroupThatItDoesNotHave`.
