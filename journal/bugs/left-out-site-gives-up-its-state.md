# An elastic job was lost if its last two sites lost a host each, a second apart

**Showed.** Two sites of two hosts, with `MinSites` 2. One site's first host was killed, and 1.2 s later the other's second, with no commit between. All got `ErrJobLost`, though the two hosts that lived had held every part.

**Found by** an independent check.

**Cause.** A site that has lost a host's state is left out as soon as another member has shown that it is whole, even if too few then remain. All its hosts give up their state, since a site catches up as one. Until it is back, the last member has the only copy.

**Fix.** A host that is left out is asked for its state, and keeps that in reserve until the members commit without it, even while it catches up (`reserve.go`). A member that loses a host counts those parts, and is mended from them.

**Cost.** One more copy of a host's part for that time, and a field in the notice. If a left-out site's first host is silent, a loss is said up to 30 s later.

**Tried,** on paper. Keeping the site's seat until it is mended, or until its hosts have shared their state, would tell some of its ranks *aborted* and others *excluded*. PyTorch's ranks would then wait for each other.

**The last member's first host.** The job was still lost with that, since only members' first hosts propose views, and [moving a sealed panel](sealed-view-cannot-move.md) rests on that.
Now every site catches up from the reserves, its own included, and the first that is level founds a new run whose record follows the old one's (`revival.go`). Founding fences the old run and finds its last views.
The site goes on only if none of those can have committed: it had too few seats, or [its relays have no note of one](most-first-hosts-restart.md). A last first host that withdraws gives up its seat with no view, where it used to end the job.
A host that had caught up and asked for a seat keeps a reserve too.

That costs two fields in the notice, and a second's wait so that two sites do not found at once. Where the job was lost, it now waits for some site's hosts, and for the relays that a launch needs.

The first form lost the job at its second revival, by a timer that the first fence had started. It also lost or hung it if two sites began on two sides of a partition; the later site now gives way.

Letting a left-out site propose to the old panel was weighed and dropped. Moves do not wait for it, so it cannot know the panel, and asking every relay still forks with one empty disk and a process that was only paused.

**Under PyTorch** there was no reserve. A rank that is excluded now shares its state before it catches up, unless its failed attempt has changed what cannot be put back. That costs one more packing of the state, and `test_elastic_reserves.py` shows it.

**Three more losses** were fixed later.

- *The panel had moved.* A view that drops a panel [now carries its commits](commit-lost-with-a-dropped-panel.md), so the notes of the panels that are left will do. A site that has missed a move reads those too.
- *A part was only at a host that had voted.* It can be told *excluded* only once the old run is fenced, and that waited for a site to be level. Its site now fences the run first, if that part is needed.
  The first form also ended the run, and made that site the heir. An independent check then lost the job by pausing or restarting that first host, and stalled it by keeping one of its hosts down. Any site can follow a run that is only fenced.
- *The founding site lost a host after it had ended the old run.* Its next attempt now follows its last, which it must be the one to fence.

Hosts also stopped three seconds after they had heard of the fence, though the revival was only waiting for a relay. They now wait with it.

The job was also lost if the founding site's first host died between ending the old run and beginning the new one. [Another site now follows it](../custody.md).

**Open.** It is lost if the last members were enough to commit, and a voter of theirs has restarted: see [the notes](most-first-hosts-restart.md). For a sole member with one relay, a note on disk would not help.
In one run it commits nothing. In another it is cut off and commits, as it must, and its disk is then put back. The other site sees the same in both.

**Test.** `TestAnElasticJobOutlivesTheLossOfAnotherHostAtEachSiteInTurn`, `TestAnElasticJobOutlivesItsLastMembersFirstHost`, `TestReserveSeeds` and `TestRevivalSeeds` in the simulator, whose judge of losses now counts left-out first hosts too.
`TestAnElasticJobOutlivesTheFirstHostAndRelayOfASoleMemberThatHasYetToCommit` is expected to fail.
The later fixes have `TestAnotherSiteTakesOverFromAnHeirThatDies`, `TestAJobIsRevivedAfterItsPanelHasMoved`, `TestAJobIsRevivedFromAHostThatHasVoted` and `TestAnHeirThatLosesAHostAfterEndingTheRunTriesAgain`.
