# An old process took a fixed job back to its own past

**Showed.** By a test that was written for elastic jobs. A machine is unreachable, and its host is started on another. Later every other host of the job restarts while that successor is down or cut off, and the old machine comes back.
The restarted hosts join it, and `Commits` is what it was when that machine left. Nobody gets an error.

**Found by** the project's own tests.

**Cause.** Only other hosts remember that a process has been replaced.

**Fix.** The relays remember too, by [marks](spare-beyond-a-split-lan.md). Each host leaves one when it first enters a view, renews it whenever it has connected to a relay anew, and asks for it before it helps to form another.
It gets `ErrReplaced` if a relay has taken a later process's. An independent check broke the first version twice: an old process displaced its successor's mark, and one upgrade of the relays made all marks useless. [If they have forgotten, another site's find it out](relays-forget-a-successor.md).

**Cost.** After a restart, the job forms again one round trip on the LAN later. For each job and each such connection, a relay answers every host twice, at up to four a second. Renewing all the time kept a sick relay in use.

**Test.** `TestAnOldProcessNeverRevivesAFixedJob`, `TestAnOldProcessOfAFixedJobDoesNotDisplaceItsSuccessor`, `TestAnOldProcessOfAFixedJobIsToldByARelayThatHasRestarted`.
