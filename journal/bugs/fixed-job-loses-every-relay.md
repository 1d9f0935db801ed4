# A fixed job is lost if a host restarts along with every relay

**Showed.** Seed 926. Since a fixed job's last commit, every relay of all its sites has restarted, and so has one host. All get `ErrJobLost`, though the others have the state.
Relays that restart in turn, while every site's first host runs, do not count. If one that has not restarted is only silent, the job waits for it, and names its site.

**Found by** the simulator, as the cost of [not believing relays that may have forgotten](relays-forget-a-successor.md), which was worse.

**Cause.** Nothing is left that could say whether the survivors had been replaced meanwhile.

**Open.** The relays of a site that has no part in the job could be its witnesses too, and so could hosts that have all heard each other since. Neither was built. Without those, [nothing can tell](../limits.md#beyond-any-fix).

**Test.** `TestAFixedJobOutlivesAllItsRelaysWhileAnotherSitesRemember`.
