# Retries of a broadcast left a slow member minutes behind

**Showed.** While a broadcast's root was away, the quickest member's retries aborted 150 steps a second. Every caller is told of every abort, and one that took 0.2 s over each was still at it a minute later.

**Found by** seed 500126 of `TestLateRootSeeds`.

**Cause.** One host can abort a step whose root is no member. Only a retry for a root that had kept its state was made to wait.

**Fix.** A retry for any absent root waits for half of the patience, with a grace or without, and until every host of every member has begun it. So no member is more than one such abort behind.

**Not enough.** The wait alone. A member that took longer than that over each try still fell behind.

**Cost.** A root that must fetch the state gets it one try of the slowest member later.

**Test.** `TestRetriesOfABroadcastFromALostSiteAreFew` and `TestASlowMemberKeepsUpWithRetriesOfABroadcast` in the simulator.
