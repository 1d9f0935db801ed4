# `doctor` failed every relay while one far site was down

**Showed.** It exited with 1 on a relay that was carrying a job.

**Found by** an independent check of the operator's tools.

**Cause.** Each site was judged alone.

**Fix.** A far site that does not answer is a warning, if another answers.

**Cost.** None.

**Test.** `TestARelayFailsOnlyIfItsOwnSiteOrEveryOtherIsOutOfReach`.
