# After a doubt, one iteration was summed with the next

**Showed.** `one_call_doubt`.

**Found by** the independent checks before this round.

**Cause.** `Group.AllReduce` gave nothing to call `Resolve` on, and `Begin` did not mind that its caller had missed a commit.

**Fix.** `InDoubtError` has a `Resolve`, and `Begin` returns that error again until some call has given the outcome, or the host has caught up.

**Cost.** A caller that began the next step without resolving the last now gets an error.

**Test.** `TestNoStepBeginsUntilADoubtIsResolved`.
