# An old process takes a fixed job back to its own past

**Showed.** By a test that was written for elastic jobs. A machine is unreachable, and its host is started on another. Later every other host of the job restarts while that successor is down or cut off, and the old machine comes back.
The restarted hosts join it, and `Commits` is what it was when that machine left. Nobody gets an error.

**Cause.** Only other hosts remember that a process has been replaced.

**Open.** The relays could, by [marks](spare-beyond-a-split-lan.md) such as an elastic job's first hosts leave. Every host would have to ask them before each new view.

**Test.** `TestAnOldProcessNeverRevivesAFixedJob`.
