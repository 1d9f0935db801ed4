# The agent could move a rank past a step that did not exist yet

**Showed.** By reading: if a rank died just as its host's last rank asked to catch up, two goroutines waited for its step, and the agent would panic at the next join.

**Found by** reading; whose, was not recorded.

**Cause.** Each moved the rank's place on by one step.

**Fix.** A place moves only from the step that was waited for.

**Cost.** None.

**Test.** `TestAPlaceMovesOnceThoughTwoWaitForItsStep` in `internal/run/agent`. It makes the two waits directly, since the real window is microseconds.
