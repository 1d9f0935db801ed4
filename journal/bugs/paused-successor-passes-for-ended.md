# A host that falls silent just after a restart passes for ended

**Showed** in the simulator. A host was killed, started again, and paused 5 s later. A far host then held it to have ended (`Transport.Vacant`): all the time at first, and for 5 s in each minute
[after half an hour](relays-forget-a-death.md). If it was paused after 30 s, that never happened.

**Found by** an independent tester, who read the code.

**Cause.** `Vacant` accepts the end of any process of a host that is not listed. A relay withdraws an end only if it sees the host listed over 10 s after it.

**What follows,** by reading. A forwarder that is stopping gives up, with an error, on a connection that is still dialling that host. A `Join` that has timed out gives up without waiting to hear whether it was counted.
A closing host may leave no will for that one, which stays in doubt if nobody else can tell it. Open streams, steps and debts go by `Transport.Ended`, which names the process, and are not touched.

**Fix.** A relay at which the host attaches after the end says so in the row (`Restarted`), until any relay reports a later end. The old end is still told, for those who knew that process.

**Cost.** A new field in the row, which the last release ignores. A successor that attaches to no relay that saw the end is taken for running only after 10 s, as before.

**Test.** `TestAHostThatIsPausedSoonAfterItsRestartHasNotEnded` in `internal/lab/sim`.
