# One hung disk stops jobs

**Showed.** Before release, with three sites of one relay: once one relay's syncs hung, any launch, and any restart of a relay or a host, waited for ever. A full disk stopped none of them.

**Found by** an independent check, with drawn single faults.

**Cause.** Every panel has a voter at every site, and a move is stored at all of them.

**Fix.** The store [stops waiting for a write](../relay-state.md#a-disk-that-fails), and the disk then counts as full. With each sync delayed by 300 s, a relay's restart cost 3.5 s and a host's 0.7 s, on real processes.

**Test.** runstore, `TestADiskThatHangsIsStillReadAndOneThatIsOnlySlowCountsAgain`; `TestAHungDiskAtASitesOnlyRelayStopsNoJob`.
