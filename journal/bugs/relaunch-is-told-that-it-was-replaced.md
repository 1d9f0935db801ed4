# A new launch was told that it had been replaced

**Found by** an independent check of the agreement, on real processes.

**Showed.** After a loss of power a host joined two seconds before its relay was up, while an old process still ran at the other site. The new host got `ErrReplaced`.

**Cause.** A founder that has been out of touch gives way to a run whose first host at its own site goes on checking. But relays counted every host's checks.

**Fix.** A check says whether it is from the site's own first host (protocol 3), and only those are counted.

**Test.** `TestALaunchThatBeginsBeforeItsRelayIsNotTakenForAReplacedOne`.
