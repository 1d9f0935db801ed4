# Founders ended a view that the run had long left

**Found by** asking what founders know once their claim has found a run: only that it exists.

**Showed.** Most relays sleep, and leave the panel. A host restarts, and the rest choose the next view. Then the run freezes, those relays fall silent, and the sleepers wake and see that host's old connection close.
A launch began, and the old run was not fenced. In a second form a sole member's only relay had a disk from before the run moved to another site, which was cut off. Both runs committed.

**Cause.** A view one of whose processes has ended needed only half of its panel fenced. But a panel moves with no quorum, so the one that founders knew need not be the one that chose the successor.

**Fix.** Founders must hear a relay that knows the latest panel (`lackOfLatest`): all of one site's for a fixed run, and of two for an elastic one. If a single disk chose for an elastic run and has restarted, they hear every relay.
And of an elastic run's panel they no longer count the heaviest voter that has restarted, as proposers never did.

That alone would let one dead relay stop the relaunch of any job on one or two sites. So such a job changes its view only once three relays have its panel, its vouchers included, and founders may then lack any one.

**Cost.** A relaunch after a crash waits if every site has a dead relay, or for an elastic run all but one, and two are dead in all. An elastic job on two sites of two relays, with one dead at each, commits but cannot change its hosts.

**Tried in vain.** Counting only the job's own sites' relays, if they are four. A sole member with two of four dead then took no site in.
Asking every relay for a sole member that is known only by its claim. One launch that timed out then made the next wait for any dead relay, as an independent check showed.

An elastic relaunch can also wait for one dead relay if a site's only one has restarted. That is needed: those two may have been the quorum that chose a successor, and the restarted disk may be old.

**Test.** `TestFoundersAreNotMisledByRelaysThatSawOnlyAHostsEnd`, `TestAFounderIsNotMisledByTheOldDiskOfASoleMemberThatHasMovedAway`, `TestAJobOnFewSitesChangesItsHostsOnlyOnceThreeRelaysKnowItsPanel`, `naming/model/latest.pml`.
