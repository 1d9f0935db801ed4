# Finished jobs wipe the relays' notes

**Showed.** On real processes, an elastic job's sole member got `ErrJobLost` though no relay had failed, once about 32,768 other jobs had come and gone at its site.

**Found by** an independent stress test.

**Cause.** A note was never freed, and at 65,536 the whole notebook was dropped, with the notes of running jobs. A site's relays got the same notes, so all did that at once.

**Fix.** [Records on disk](../relay-state.md), which are never dropped. A finished run shrinks to its id.

**Test.** e2e, `TestFinishedJobsCostTheRelaysNothing`; panel, `TestAFinishedRunLeavesOnlyItsID` and `TestMemoryDoesNotGrowWithRuns`.
