# A job is lost if most first hosts restart while all the rest have voted

**Showed.** The survivors get `ErrJobLost`, though they hold the state.

**Found by** reading the limits.

**Cause.** Steps write nothing, so only those that restarted knew whether the step had committed. For the same reason an elastic job with `MinSites` of 1 is lost with its sole member's first host.

**Open.** Each acceptance could be synced at the site's relays before it is announced. Steps would then wait for a disk. That has not been tried.

**Test.** `TestASurvivorThatHasVotedOutlivesTheRestartOfMostFirstHosts`, which is expected to fail.
