# The merge's tests excused missing files after any error

- **Found by:** an independent check of merges.
- **How it showed:** With the undo taken out of `merge.fail`, all tests of copies passed.
- **Cause:** `judge` excused missing files whenever a record was left.
- **Fix:** It does so only where the test has killed a merge or its undo. That showed a bug: a few errors in a row failed the undo too, and the folder lacked files until a restart. An undo is now tried five times.
- **Cost and limits:** If the disk goes on failing, the undo waits for a restart or the next copy.
- **Test:** `TestAMergeThatFailsOnceUndoesItself`, and seed 27 of `TestDrawnLandingsLeaveTheOldTreeOrTheNew`.
