# A new job on one site waited if its voters died

**Found by** the project's own review; it was a known issue with no test.

**Showed.** All five voters died just after the founding. The job waited for them, though a sixth relay was well.

**Cause.** A relay that has run throughout is as good as a voter. But the job counted only from its own first checks.

**Fix.** It also trusts the lives in which relays granted its claim.

**Test.** `TestANewJobOnOneSiteOutlivesEveryVoter`.
