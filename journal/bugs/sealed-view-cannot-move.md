# A late site and failing relays lost or hung a job whose hosts were all well

**Showed.** Under a grace, a site was a second late. If two of each site's three relays restarted with empty disks meanwhile, all got `ErrJobLost`. If one of each site's two died, or the members' disks filled while it replayed, nothing committed again.

**Found by** an independent check of records under faults, on real processes.

**Cause.** A delegate took the panel's promises early, and sealed on them however old they were. A seal is for good, and a sealed view could not move its panel to the live relays. A sealed view that had lost most of its disks was given up.

**Fix.** A sealed elastic view moves its panel as any other does. Only the view's own delegates propose its successor, and each drops its ballot when it follows a move. So once all have followed, nobody has learnt of a successor from the old panel alone, and nobody will.
A ballot under a later panel is higher than any under an earlier one; otherwise a voter of both could bring back a successor that was given up. Disks lose a job only once some delegate has gone.
Lateness no longer takes promises early. A fixed job keeps the old rule: it seals only after a host has restarted, and its new processes propose too.

**Cost.** Leaving a late site out, or seating one, takes two more round trips and a sync, which used to be done ahead. No message has changed. A sealed host of the last release follows no move, so the job then waits as it did.

**Tried.** Fresh promises alone leave a gap of a round trip. Choosing a successor with no quorum was dropped, since founders read successors from the panel. Taking seals back was dropped, since a stale settlement could then be chosen.
The first model let a host follow a move after it had learnt of a successor, and rightly failed.

**Open.** If half of the sites' disks all fill between a change's promises and its acceptance, there is no relay to move to. The job names them, and waits until one is mended. A panel of voters that count in memory would close that,
but founders could not read its successor after a restart. `TestDisksThatFillJustAfterTheSealsStopNoStep` is expected to fail.

One way was built, and taken out again (a27f11cb). While every member had sealed and was heard, a vote counted that was only in memory, if its relay had never restarted. The test passed, wherever in the change the disks filled.
But once two of three restart, which is how full disks are often mended, a delegate that has missed the successor could have another chosen: `register.pml` with `FULL_DISKS`. A wait that names its cause is better.
The view's delegates could instead agree, all of them, on a successor with the same seats. Each must first swear off whatever the panel has accepted. If one then dies, the rest cannot tell whether it learnt of that one or of theirs, and would wait for good where now they wait for a disk. That was not built.

**Test.** `TestRelaysThatFailAsALateSiteIsLeftOutOnlyDelayTheJob`, `TestDisksThatFillWhileALateSiteReplaysStopNoStep`, `TestLateAmidRelayFaultSeeds`, and `compose.pml` with `ELASTIC`, which fails with `ANY_ORDER`.
