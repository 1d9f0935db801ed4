# In a job of one site, a host skipped aborts with no restart

**Showed.** Suspected, and reproduced: a host that could not hear its first host aborted a step alone, and went on at step 10^9. It never saw the steps that the others had aborted meanwhile.

**Found by** the independent checks before this round, as a suspicion.

**Cause.** It gave up those numbers at once, in case the first host should restart and forget them.

**Fix.** It only ends the view, and keeps that as it would an offer. The numbers are given up if the first host does restart.

**Cost.** None.

**Test.** `TestAHostThatAbortsWithoutItsFirstHostSeesEveryAbort`.
