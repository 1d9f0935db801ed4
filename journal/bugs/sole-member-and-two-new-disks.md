# A sole member is lost with two new disks in quick succession

**Found by** [an independent check of the agreement](../check-of-the-agreement.md), as its find 9.

**Showed.** Another site's only relay gets a new disk, and the member's own does before the job has heard the first. It gets `ErrJobLost`.

**Cause.** Every relay that it can ask has a new copy. A process that had been replaced would see the same.

**Open.** Believing them, as a fixed job does, would let that process commit. A relay could say that it took the record from a copy which the job knows; that was not built.
In a cluster of four or more relays it now takes three new disks.

**Test.** `TestASoleMemberOutlivesItsDiskJustAfterAnotherSitesHasCaughtUp`.
