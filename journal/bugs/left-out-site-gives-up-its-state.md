# An elastic job is lost if its last two sites lose a host each, a second apart

**Showed.** Two sites of two hosts, with `MinSites` 2. One site's first host was killed, and 1.2 s later the other's second, with no commit between. All got `ErrJobLost`, though the two hosts that lived had held every part.

**Found by** an independent check.

**Cause.** A site that has lost a host's state is left out as soon as another member has shown that it is whole, even if too few then remain. All its hosts give up their state, since a site catches up as one. Until it is back, the last member has the only copy.

**Open.** [Hosts that die together are survived](every-site-loses-a-host.md), because their sites keep their seats. But a site without its first host cannot be mended in its seat.
Its other hosts would have to keep their state with no seat, serve it, and count in judging a loss. That has not been tried.

**Test.** `TestAnElasticJobOutlivesTheLossOfAnotherHostAtEachSiteInTurn` in the simulator.
