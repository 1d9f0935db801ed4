# A sole member is lost with two new disks in quick succession

**Found by** [an independent check of the agreement](../check-of-the-agreement.md), as its find 9.

**Showed.** Another site's only relay gets a new disk, and the member's own does before the job has heard the first. It gets `ErrJobLost`.

**Cause.** Every relay that it can ask has a new copy. A process that had been replaced would see the same.

**Fix.** A relay keeps, with each run, the first eight other copies that it has pulled, and names them in its answers. A new copy counts as the old if it has taken in one that any founders must have fenced: that of a relay of the job's site, or those of most vouchers.
So a sole member is lost only if no chain of copies leads back to the ones that it knew.

**Cost.** Up to 80 bytes in a stored run and in an answer. The last release reads such a record, and ignores them.

**Tried.** Believing any new copy, as a fixed job does, would let a replaced process commit after every disk was wiped. Counting only what a relay had pulled directly lost one drawn job in 40, whose disks had been replaced in a longer chain.

**Test.** `TestASoleMemberOutlivesItsDiskJustAfterAnotherSitesHasCaughtUp` and `TestDisksThatAreReplacedInTurnTellASoleMemberTheTruth`.
