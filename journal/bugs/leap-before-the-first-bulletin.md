# A successor whose clock leapt at its start was taken for the older process

**Found by** the simulator, in seed 420 of `TestSuccessionSeeds`, once [a second note](relay-denies-its-note.md) had changed its timing. Notes have no part in it.

**How it showed.** A host was cut off and started on another machine, whose clock leapt 46 s after 61 ms. The new process joined and committed. When the old one was heard again, peers dismissed the new.

**Cause.** Processes are [ordered by the first bulletin that each heard](both-processes-are-dismissed.md), unless one waited over a second for it. The leap counted as such a wait.
So ages decided, and with no reading of the site's clock from before it, the leap passed for a pause of an older process.

**Fix.** Time that a process has missed is no part of that wait, if it had already reported on the connection that then brings its first bulletin.
A relay answers a report with the next bulletin, which waits on the connection through a pause. So it dates the process rightly whether the gap was a pause or a leap. No message has changed.

**Not taken.** Leaving out all missed time. A process that was frozen before it reached a relay would then wake as the newer, and its successor would be dismissed.

**Left.** A leap before the first report still counts as a pause: no node has seen the process, and its own clock reads the same in both cases.

**Test.** `TestASuccessorWhoseClockLeapsBeforeItsFirstBulletinIsNotDismissed` fails without the fix. `TestAFirstBulletinThatMayBeLateDatesNoProcess` has the cases that must stay undated.
