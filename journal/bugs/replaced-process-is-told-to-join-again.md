# A replaced process with no seat was told to join again

**Showed.** A late site's process slept through a relaunch, and heard its relay before any other site. It got `ErrJobLost` in place of `ErrReplaced`.

**Found by** an independent check of records under faults, on real processes.

**Cause.** A host with no seat took a fence for a second founding at once. Only other hosts can say that it has a successor.

**Fix.** It decides nothing more, and waits until it has had a path to every member for 3 s, or for 30 s in all.

**Cost.** A host that should join again is told so that much later.

**Test.** `TestALateSiteThatHearsOfARelaunchFromItsRelayFirstIsToldThatItWasReplaced`.
