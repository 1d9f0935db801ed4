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

**Full disks.** If half of the sites' disks all filled between a change's promises and its acceptance, there was no relay to move to, and the job waited. Now, if every member has sealed and is heard, and a ballot has stalled, a vote counts that is only in memory, as long as its relay has never restarted.
One that then restarts has an old disk, as the promises already count it. With two, a second successor could be chosen (`register.pml` with `FULL_DISKS`), but only by a delegate that was cut off in the round trip before it heard of the first. No change begins on such votes.

Having every delegate agree on the successor, in place of the panel, was weighed too. Each must first swear off whatever the panel has accepted. If one then dies, the rest cannot tell which it learnt of, and would wait for good.

**Test.** `TestRelaysThatFailAsALateSiteIsLeftOutOnlyDelayTheJob`, `TestDisksThatFillWhileALateSiteReplaysStopNoStep`, `TestDisksThatFillJustAfterTheSealsStopNoStep`, `TestDisksThatFillAtAnyMomentOfAChangeStopNoStep`, `TestLateAmidRelayFaultSeeds`, and `compose.pml` with `ELASTIC`, which fails with `ANY_ORDER`.
