# An old process took a fixed job back to its own past

**Showed.** By a test that was written for elastic jobs. A machine is unreachable, and its host is started on another. Later every other host of the job restarts while that successor is down or cut off, and the old machine comes back.
The restarted hosts join it, and `Commits` is what it was when that machine left. Nobody gets an error.

**Cause.** Only other hosts remember that a process has been replaced.

**Fix.** The relays remember too, by [marks](spare-beyond-a-split-lan.md). Each host leaves one when it first enters a view, and asks for it before it helps to form another.
It gets `ErrReplaced` if a relay that once kept its mark has another process's. One answer is enough, since a fixed job needs only one relay at a site; [that leaves a limit](../limits.md#beyond-any-fix).

**Cost.** After a restart, the job forms again one round trip on the LAN later. Each host has three answers from each of its relays for a job, and one for each restart.

**Test.** `TestAnOldProcessNeverRevivesAFixedJob`.
