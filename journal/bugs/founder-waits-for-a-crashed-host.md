# A founder waits for a host whose crash its relays saw

**Showed.** Every host of an elastic job crashes. The run is started again under the same name, on fewer sites. `Join` waits for a host that it no longer lists, and names it, though that one's relays saw its process end.
Starting an agent there ends the wait. So does taking the host out of the cluster file, or another name.

**Found by** an independent reader of [the limits](../limits.md#beyond-any-fix).

**Cause.** That host's mark is still at its relays, and founders heed only marks.

**Why it stayed open.** A relay sees a connection close, and something between the two can close that while the process lives. It may then hold the only state, and the founding would be a second job. A wait that says how to end it was preferred to that.

**Fix.** Relays store the end of a delegate's lifeline in its run's record, and founders believe it. They [fence the run](../names.md) before they begin, so a wrong guess gives that process an error, and makes no second job.

**Test.** `TestARunIsFoundedWithoutAHostWhoseCrashItsRelaysSaw`.
