# A broadcast's retry and its root waited for each other

**Showed.** In a job with a grace, a site closed the job while it was cut off, and joined again. The members' step then waited for it until a caller's deadline.

**Found by** seed 511669 of `TestLateRootSeeds`.

**Cause.** A site that has closed a job joins it again only after a further step, lest that job be ending. The members had not heard it leave, so they took it for late, and a retry waits for a late root.

**Fix.** A site whose first host knows of no job is owed nothing. The step aborts, and the site joins.

**Test.** `TestARetryDoesNotWaitForARootThatWaitsForItsEnd` in `host/commit`.
