# Replacing disks in turn lost a job whose host was down

**Found by** [an independent check of the agreement](../check-of-the-agreement.md), as its find 6. The manual then said not to.

**Showed.** The job got `ErrJobLost` once over half of its voters' disks were new, however slowly they had been replaced.

**Cause.** Only a move makes a new disk a voter, and a move needs every host.

**Fix.** Each first host that is up runs a ballot when it sees a new disk. If that finds nothing accepted, the disk has forgotten nothing that matters, and that host counts it from then on (`succession/renewal.go`).
Only that process knows so. If every first host is down, the job is still lost.

**Tried in vain,** on paper.
- Choosing a view with the same seats and a new panel. That seals, and so aborts a step though the host may only be cut off.
- Reading the voters in place of a ballot. A promise to the host that is down leaves room for an acceptance that is still on its way.

**Test.** `TestAJobOutlivesDisksThatAreReplacedInTurnWhileAHostIsDown`.
