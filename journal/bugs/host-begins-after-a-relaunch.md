# A host that began a step after a relaunch committed it

**Found by** `TestAfterAPowerLossARelaunchStartsAndNoOldProcessCommits`, which was then [changed to allow it](a-begun-step-taken-for-a-new-one.md).

**Showed.** One host opens a step, all freeze, and the job is launched again. Another host wakes, begins that step, and is told that it has committed.

**Cause.** Each site checked the run's name as soon as it heard that any host had opened the step.

**Fix.** A site checks once its own hosts have voted and every other host is known to have begun. The test again dates each step by its own process, and so do the judges of the stage and of the simulator.
A step that every host had begun may still commit: a process can be suspended just after its last check.

**Cost.** A round trip to the site's relays in each step. A step with no all-reduce, whose hosts begin together, takes one more wide-area delay. A site that is cut off before another has begun has not voted, so that step aborts.

**Tried in vain.** Checking once the site's own hosts have voted. Founders fence only two whole sites, which may both have voted on an empty step or a broadcast before the third began it.

**Test.** `TestAHostThatBeginsAStepAfterARelaunchDoesNotCommitIt`.
