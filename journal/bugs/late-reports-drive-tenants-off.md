# Late reports made a shared link seem three times as fast

**Showed.** `TestATrunkOfRelaysTakesHalfBesideTenants` failed in one world of forty, with a share of 0.72 and no tenants in the table.

**Found by** the simulator, after a message's size had changed.

**Cause.** What a lane reports too late is counted in the next slot. One sample of 50 ms so held 1.1 MB, where 0.4 had been ordered, just as the queue shrank.
The capacity leapt from 8 to 34 MB/s on a link of 12.5, and the flood drove the tenants off.

**Fix.** Beside tenants, a sample with over twice what was ordered says nothing of the capacity.

**Test.** `TestLateReportsDoNotMakeASharedLinkSeemFaster`. The script also passes in the world that showed it, on 25424f3c with this fix alone.
