# Old news of a step made a host drop chunks of the next, which then hung

**Showed.** Never in a run. After an abort, the next step waited until a caller's deadline, and was then blamed on a site that was only waiting. Nobody was silent, so `Patience` did not end it. No result was wrong.

**Found by** reading, in [the check of adders](../check-of-adders.md). Early messages were lost in the same way before there were adders.

**Cause.** A host takes messages of the step after its own, and acknowledges them. It dropped them whenever its view was not theirs. But a view can go and come back:
a fixed job has none between a refusal and its abort, and an elastic job has another during a trial. A host that heard its delegate later than it heard other sites was told of those after it had taken the chunks.

**Fix.** A fixed job keeps them while it has no view. A host that has taken any begins no trial, and one that is in a trial takes none.

**Test.** `TestOldNewsOfAStepCostsNoChunkOfTheNext` in `internal/lab/stage`.
