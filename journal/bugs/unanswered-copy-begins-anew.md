# An earlier copy replaced a later one that had succeeded

- **Found by:** an independent check of copies, and reading what [an earlier fix](restart-forgets-a-later-copy.md) had left.
- **How it showed:** A copy was started while its site's relay was paused. Another site's copy to that name succeeded 5 s later. The relay resumed, the first copy replaced the file, and both exited with 0.
  Pausing the sender's own agent did the same. So did cutting a sender off before the receiver's first answer, and then restarting the receiver.
  And a restart failed a copy that had no rival, if a local program had written one of its names.
- **Cause:** A receiver ordered copies by when it first heard of them, and only in memory. After a restart it guessed from the files' identities.
- **Fix:** A copy replaces another's file only if it is known to have been started later.
  Each report gives the receiver's clock, and its answer gives the copy's age. That bounds the start from both sides, and a delay only widens the bounds. The clock counts from the machine's boot, so it outlasts a restart.
  The sender repeats the bounds when it dials again, and adds its own clock's, which orders one host's copies exactly. The receiver syncs them to `.braid-order-N` before its renames, and takes them back if those fail.
  If the bounds overlap, it asks ten times, and then fails the copy. The table of 4,096 arrivals and the comparison of identities are gone.
- **What is assumed:** Steady clocks' rates differ by at most 0.1%. No steady clock spans a reboot: a copy that was started an hour after its rival, while the machine was down for an hour, looks like one that was started first, with a short reboot.
  To refuse both would let a reboot fail an ordinary copy, and neither waiting nor the disk says how long the machine was down. So there the receiver's wall clock and the senders' must all agree.
  A wrong order takes a rival, a reboot and two wrong clocks. Files are compared by path, so a file that a user has moved since, or a name in another case, counts as no copy's.
- **Considered, and not built:** An extended attribute on each file would leave nothing in the folder, but NFS 3 and exFAT have none. A list of the latest copies needs a limit, past which a long copy would fail.
- **Cost:** A hidden folder in the offered one, with a file for each destination. Three more syncs in a commit, and two looks for each file that is replaced. Of two copies that different hosts start within a round trip, the second to finish fails.
  A receiver that is killed after its record and before its renames fails earlier copies to those names, though the later may never finish. Both ends need the fix: a sender of 0.2.0 counts as starting when it is heard.
  On a busy machine, once each, before and after: 600 MB took 2.2 and 2.5 s; 10,000 files of 15 kB 3.9 and 3.2 s; and those onto their last copy 16.0 and 16.8 s.
- **Tests:** `TestACopyThatIsStartedInAnOutageDoesNotReplaceALaterOne`, `TestASenderThatWasNeverAnsweredDoesNotReplaceTheLaterCopyAfterARestart` and `TestARestartOnlyDelaysACopyThoughAProgramWritesItsName` fail without the fix.
  `TestDrawnCopiesKeepTheOrderOfTheirStarts` draws outages, restarts, reboots and wrong clocks. On real processes, the paused relay, with and without a restart, and the paused agent each lost the later file before, and keep it now.
