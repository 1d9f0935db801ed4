# A host in doubt is never told once 256 later wills have been left

**Showed.** By reading, and then in the simulator.

**Found by** reading the limits.

**Cause.** Relays show all their wills to everyone in turn, and so keep few.

**Open.** A will could be kept in its run's record, and be given only to those who ask. That changes the record, and has not been tried.

**Test.** `TestAWillOutlastsAnyNumberOfLaterOnes`, which is expected to fail.
