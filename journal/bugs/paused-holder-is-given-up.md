# An elastic job is lost if the only holder of a part is silent for over 30 s

- **Found by:** [the check of custody](../check-of-custody.md), on the stage.
- **Shows as:** Two sites of two hosts. b has caught up and has no seat. a1 restarts, and b1 is silent for 45 s. All are told that the job is lost, though b1 still has its part. It takes two faults, and gives no wrong answer.
  The simulator shows the same for a host with a seat, if its first host has restarted and its site is then cut off for 30 s.
- **Cause:** [A report](../custody.md) lasts 30 s (`outlasted`), as promise 5 says.
- **It is partly new.** bfd7c2bb lost the job if b1 fell silent 2 s before the restart. If both came together it waited with no limit, which was [taken for a bug](caught-up-site-waits-for-a-dead-host.md) and fixed.
- **Open,** since no code can pass both this test and `TestALossIsToldIfASiteThatHasCaughtUpLosesAHostForGood`. There b1 dies with no relay seeing it, which looks the same to every other process.
  A fix must change the promise: wait for a silent holder as for a silent member, until it restarts, is replaced, leaves the cluster file or is seen to end (`Transport.Ended`).
  That test, and two cases of `TestALastMemberDoesNotWaitForEverForASiteThatHasCaughtUp`, would then have to let a relay see the end.
- **Test:** `TestAJobOutlivesALongPauseOfTheOnlyHolderOfAPart` is expected to fail.
