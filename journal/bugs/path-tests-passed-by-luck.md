# Three tests of paths passed by luck

A few more bytes in a report made two of them fail. Run in other worlds (`-seed`), each showed a fault of the system. No limit was moved.

**Showed.** `TestATrunkOfRelaysTakesHalfBesideTenants` failed in 9 seeds of 110, `TestARackOfEightAmongFortyRelaysCostsLittle` in 3 of 60, and `TestAWayThatWasLostIsUsedAgain` in 3 of 400.

**Found by** the project's own tests, and the simulator running them in other worlds.

**Cause.**
- Beside tenants a queue may never empty, so a lane's least delay jumps when an old period is dropped. That passed for a queue that drained at once, and a link of 12.5 MB/s was given 17.
- Cubic's window stays level for seconds after it has backed off. After 2 s of that the tenants were taken to have gone.
- A lane that was still sending a chunk looked as free as an idle one. Where a chunk takes long, a host fed the same two or three, the link never filled, and so a wrong capacity was never corrected.
- One scout whose flipped bit was harmless cleared a lost way.

**Fix.** Beside tenants the least delay rises gradually, and tenants that pulses have measured get 6 s. A host remembers how long a slow lane will be busy with its chunk.
While another way works, a lost one must pass three scouts in a row.

**Cost.** A tenant that gives way is believed in for 4 s longer. A lost way is used again two round trips later.

**Test.** `TestAQueueThatNeverEmptiesIsNotSeenToDrainAtOnce`, `TestTenantsThatHoldBackForSecondsAreStillThere`, `TestOneHostFillsATrunkOfSlowLanes`, `TestOneLuckyScoutDoesNotClearALostWay`.
The last now passes without its fix, so `TestALostWayIsClearedOnlyByThreeScoutsInARow` holds that rule.
