# A panic under a machine's lock hung the process

**Showed.** Chaos missed the planted `early-vote` in 3 runs of 6, and reported only a hang.

**Cause.** Two faults. The planted bug's hook dereferenced nil, so the site panicked and never voted early. And a panic left the driver's lock held.
The goroutine's deferred calls needed that lock, so the process neither ended nor printed anything.

**Fix.** `Driver.Do` lets go of the lock in any case. The hook moved to the vote's own condition, and chaos caught it in 9 runs of 9.

**Test.** `TestAPanicLetsGoOfTheEndpoint`.
