# A relay's new id stopped a job whose host was down

**Found by** [an independent check of the agreement](../check-of-the-agreement.md), as its finds 5 and 17.

**Showed.** At two sites of one relay, the job waited for the old relay for good.

**Cause.** A voter that had left the cluster file counted as silent, so half of the panel never answered. With the same id and an empty disk the job would have gone on.

**Fix.** It counts as an empty disk, but only towards a quorum: no job is given up for it, since it can be put back. A voter that has restarted is still doubted beside it.

**Test.** `TestAJobOutlivesARelayThatGetsANewIDWhileAHostIsDown`.
