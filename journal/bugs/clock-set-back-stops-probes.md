# A lead whose clock was set back probed nothing for as long

**Showed.** It was suspected, and a link alone showed it.

**Found by** the independent checks before this round, as a suspicion.

**Cause.** The next probe was due at a time on the wall clock.

**Fix.** When the clock goes back, so do the times that a link remembers.

**Cost.** None.

**Test.** `TestALinkIsStillProbedAfterTheClockStepsBack`.
