# A site that was away was told of restarts that never were

**Found by** following up the fixes of [DiLoCo's `break`](diloco-break-and-schedule.md) and of [founders that differ](founders-with-different-states.md).

**Showed.** "Too many of its hosts or relays restarted", at a site that was away when the founders were refused, or rounds behind when all DiLoCo's members left their loops.

**Cause.** `ErrLost` named one of its causes as the only one. A refusal was noted only by hosts that were in its step.

**Fix.** The error names leaving too, and sends the user to the logs of those who left. A site that gets the job's last record reads the refusal from that.
[`diloco.finish()`](loop-that-is-closed-late.md) waits for a site that is behind, and without it that site's error names the loop.

**Cost.** None. If the others have closed their endpoints too, nobody has that record. In one such run the site was excluded, and its `CatchUp` waited until its deadline.

**Test.** `TestASiteThatWasAwayIsToldOfTheRefusal`, and those of `late` in `test_diloco_breaks.py`.
