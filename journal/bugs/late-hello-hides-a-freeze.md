# A hello that was held up had a successor dismissed

**Showed.** A process froze for 3 s just after it had started. When it woke, a peer that had met neither dismissed its successor. No step was wrong.

**Found by** the simulator, in `TestTurnSeeds` 103741 on 2bade1ee.

**Cause.** A peer takes any gain in a process's age since its first hello for [a leap of its clock](frozen-process-seems-the-younger.md). That hello had been written before the freeze, and came after it. So the freeze did not count, and the old process seemed the younger.

**Fix.** A gain counts as a leap only beyond the time for which the peer had been calling that host, since the hello can have been so late.

**Cost.** A smaller leap is no longer seen by such a peer. It matters only [where ages still decide](leapt-clock-passes-for-older.md).

**Test.** `TestAHelloThatWasHeldUpDoesNotMakeAFreezePassForALeap`. That seed passes on that commit with this change alone.
