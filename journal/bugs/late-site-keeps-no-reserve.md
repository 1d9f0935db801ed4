# With a grace, a site that was left out kept no reserve

**Showed.** A site's step passed its deadline while it was cut off. The members restarted with no commit between, and the job was lost.

**Found by** an independent check, on real processes.

**Cause.** A late site keeps its own state, and so began no reserve. It then dropped that state with its step.

**Fix.** It begins a reserve whenever it gives up such a step, if it has missed no commit.

**Test.** `TestALateSiteThatGivesUpItsStepKeepsAReserve`.
