# An elastic job is lost if its last two sites lose a host each, a second apart

**Showed.** Two sites of two hosts, with `MinSites` 2. One site's first host was killed, and 1.2 s later the other's second, with no commit between. All got `ErrJobLost`, though the two hosts that lived had held every part.

**Found by** an independent check.

**Cause.** A site that has lost a host's state is left out as soon as another member has shown that it is whole, even if too few then remain. All its hosts give up their state, since a site catches up as one. Until it is back, the last member has the only copy.

**Fix.** A host that is left out is asked for its state, and keeps that in reserve until the members commit without it, even while it catches up (`reserve.go`). A member that loses a host counts those parts, and is mended from them.

**Cost.** One more copy of a host's part for that time, and a field in the notice. If a left-out site's first host is silent, a loss is said up to 30 s later.

**Tried,** on paper. Keeping the site's seat until it is mended, or until its hosts have shared their state, would tell some of its ranks *aborted* and others *excluded*. PyTorch's ranks would then wait for each other.

**Open.** The job is still lost if the host that the last member loses is its first. Only members' first hosts propose views, and [moving a sealed panel](sealed-view-cannot-move.md) rests on that. With `MinSites` of 1, that host [may also have committed alone](most-first-hosts-restart.md).
PyTorch's `Elastic` leaves no reserve, since [it cannot be mended](every-site-loses-a-rank.md).

**Test.** `TestAnElasticJobOutlivesTheLossOfAnotherHostAtEachSiteInTurn` and `TestReserveSeeds` in the simulator. `TestAnElasticJobOutlivesItsLastMembersFirstHost` is expected to fail.
