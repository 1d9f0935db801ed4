# A host that called `CatchUp` after its vote was told that a committed step had excluded it

- **Found by:** an independent check of the core.
- **How it showed:** A site sealed a step, or was left in doubt, and called `Job.CatchUp` before it had the outcome. `Commit` or `Resolve` then gave `ErrExcluded`, while the others committed with its input. A caller that gave its batch again had it counted twice.
- **Cause:** `CatchUp` ended the open step as excluded. `Withdraw` spared one that had voted, and `CatchUp` lacked that test.
- **Fix:** Both ask `awaitsOutcome`. Only the ledger ends a step that has voted. `CatchUp` gives up the seat at once, and starts to fetch when the step has ended.
- **Cost:** None. No fetch could start while the site had its seat.
- **Test:** `TestAHostThatCatchesUpAroundItsVoteIsToldTheTrueOutcome`, which calls it at fifteen moments.
