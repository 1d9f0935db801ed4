# A founder needed most of its relays because of a crash two runs before

**Showed.** A run on three sites crashes. The next, on two of them, finishes cleanly. With one of a site's two relays down, a third run was never founded: "more than half of its relays must answer".

**Found by** an independent tester.

**Cause.** A founder leaves a trace at the sites that were members beside an earlier process in its place, and then needs most of its own relays.
It took the first run's mark at the third site for the last run's. That mark had not been struck out, because a relay had slept, or because another site had founded the second run.

**Fix.** Such a mark does not count if a later seat in the founder's place has been given up.

**Cost.** Marks of different sites are ordered by their hosts' clocks. One that was ahead by more than the time between the two runs' starts still causes the wait.

**Test.** `TestARunThatFollowsACleanEndNeedsHalfOfItsRelaysThoughTheOneBeforeCrashed`.
