# A dead member kept its seat for ever

**Showed.** `lost_by_restarts_apart`, in which two restarts ten minutes apart lost the job, and `removed_site_stuck`, in which `Begin` blocked once the dead site had left the cluster file.

**Found by** the independent checks before this round.

**Cause.** A silent member was given up only while a step was open and enough others remained.

**Fix.** After 30 s it is given up in any case.

**Cost.** A site that is cut off for 30 s must catch up, even if nothing committed meanwhile.

**Test.** `TestADeadMemberDoesNotKeepItsShareOfTheMajority`, `TestANewSiteTakesTheSeatOfOneThatLeftTheCluster`.
