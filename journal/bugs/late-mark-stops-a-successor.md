# A predecessor's late mark stops a host whose clock is behind

**Showed.** Seed 14959, on a8ce94b. A fixed job's host restarts just after it has joined, while a relay is paused. The new process gets `ErrReplaced`, though it is the only one. Its clock was behind the old one's, by more than the time between them.
Seed 3357 of `TestSuccessionSeeds`, on 79366a2, did the same to an elastic job's sole member with one relay. Every relay had forgotten its predecessor, whose clock was 11 minutes ahead. That woke, and left its trace at the other site before it was stopped.

**Found by** the simulator, whose processes' clocks differ by up to an hour.

**Cause.** [Marks](old-process-revives-a-fixed-job.md) that have not seen each other are ordered by clocks. The relay takes the old one late, and it seems to be a successor's.

**Why it stayed open.** A real successor that never saw this one's mark leaves just the same, so to ignore it would trade an error for a wrong answer. Clocks that agree to a second avoid it, and the host can be started again.

**Fix.** Marks have gone, and nothing is ordered by clocks. A late [claim](../names.md) stops nobody, since a run is ended only once every founder has echoed it.

**Test.** `TestAFixedJobsHostOutlivesALateClaimOfAPredecessor`, `TestASoleMemberOutlivesALateClaimOfAPredecessor`; naming, `TestAFounderThatWakesDoesNotEndItsSuccessor`.
