# A copy that was never answered begins anew after its receiver's restart

Open.

- **Found by:** an independent check of copies, and reading what [an earlier fix](restart-forgets-a-later-copy.md) had left.
- **How it showed:** The check started a copy while its site's relay was paused. Another site's copy to that name succeeded 5 s later. The relay resumed, the first copy replaced the file, and both exited with 0.
  That is unchanged: the two calls overlap, and the receiver orders copies by when it first hears of them. The manual said "began" without saying where, and now says so.
  One case breaks that promise too. The receiver hears of a copy, and its sender is cut off before the first answer. A later copy succeeds, the receiver restarts, and the first sender comes back and replaces the file.
  This has been shown in a test, and not on separate processes.
- **Cause:** A copy's place in the order outlasts a restart only in what the receiver has told the sender. One that was told nothing looks new.
- **Considered, and not built:** Ordering by senders' clocks would fail right copies when clocks differ. A sender could say that it has asked before, and then replace nothing, but a restart at that moment would fail a copy that has no rival.
  A sender could give its copy's age, which would order the check's case to within the invitation's time in transit. That time has no bound in an outage, and after a restart the receiver has nothing to compare it with.
  A synced record of arrivals on the receiver's disk would do. It needs a place outside the offered folder, and a sync before each first answer.
- **Tests:** `TestASenderThatWasNeverAnsweredDoesNotReplaceTheLaterCopyAfterARestart` is expected to fail. `TestASenderThatWasNeverAnsweredDoesNotReplaceTheLaterCopy` leaves out the restart, and passes.
