# A relay that comes back while half of the members are down is no witness

**Showed.** `woken_relay_cannot_vouch`. One of a site's two relays is silent for a while. The job's other member loses power, relays and all. The silent relay comes back, and later the first restarts. When the other site returns, the job is lost.

**Found by** an independent attempt to break [the fix of needless losses](half-is-lost-needlessly.md).

**Cause.** The relay had left the panel, and the other member never heard that it was back. So that one could have left its claim with the first relay alone, which has forgotten.

**Why it stayed open.** A member could name its present panel at its own relays, and a claimant could be made to reach most of that too. That was not built. It takes more than half of the old panel to restart, so a site of many relays is hardly exposed.

**Fix.** Relays keep their votes on disk, so one that restarts still counts. The job is lost only if more than half of the panel's disks are.

**Test.** `TestOneOfTwoCountsOnARelayThatCameBackWhileTheOtherWasDown`.
