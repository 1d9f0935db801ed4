# A founder that woke stopped its successor, and was stopped too

**Found by** the simulator, in seed 395 of `TestSuccessionSeeds`, once [a second note](relay-denies-its-note.md) had changed its timing. Notes have no part in it.

**How it showed.** A first host was cut off while it was founding. Its spare claimed the name, and was still ending the run before when the old host came back. Both got `ErrReplaced`.

**Cause.** A founder that has been away watches the runs of its rivals before it ends them, but it watched only those that had begun. So the old host fenced the spare's claim at once.
A moment later it heard the spare and gave way, and the spare took the fence for its own replacement.

**Fix.** Such a founder gives a rival's claim at its site 4 s to begin, in which a peer or the rival can dismiss it. If the run begins, it is watched like any other.

**Tried.** Waiting only while the search says "claimed". The search learns that the run has begun before the watch has seen a check, and the run was then ended.

**Cost.** A founder that has been paused or cut off waits 4 s for the claim of a process at its site whose death no relay saw.

**Left.** As for runs that have begun, an absence under 1.25 s goes unnoticed, and only time tells a dead claimant from a slow one. A wrong guess gives an error, and never a second history.

**Test.** `TestAFounderThatWakesLeavesItsSuccessorsClaim` fails without the fix. `TestAFounderThatWakesEndsAClaimThatNeverBegins` bounds the wait.
