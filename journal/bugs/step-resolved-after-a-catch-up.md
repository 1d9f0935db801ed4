# `Commit` and `Resolve` report a step that a fetched state may include

- **Found by:** an independent check, as a lead.
- **Showed as:** A site is left in doubt, calls `CatchUp`, and loads a state that includes the step. `Resolve` then returns nil. A caller that applied the step's results on that would have applied them twice.
- **Verdict:** No program that follows the manual does so. `CatchUp` says to carry on from `Job.Commits`, which is the state's true date before and after that call. Nil is the true outcome, which a caller needs to tell whether its input was counted. Python refuses `catch_up()` while a step is open.
- **Change:** The comments of `CatchUp` and `Commit` now say that such a step's results are not to be applied.
- **Set aside:** An error in place of nil. It would break the promise that `Resolve` gives the true outcome, and [a caller that gives its batch again](catch-up-calls-a-commit-excluded.md) would have it counted twice.
- **Test:** `TestAStateHasItsTrueDateThoughAnEarlierStepIsResolvedAfterIt`, which passed before too.
