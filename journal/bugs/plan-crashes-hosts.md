# A plan through an unknown site made hosts panic

**Showed.** `plan_crashes_hosts`.

**Found by** the independent checks before this round.

**Cause.** A host looked up its lanes to the plan's site, with no check of the number.

**Fix.** A trunk to an unknown site has no lanes.

**Cost.** None.

**Test.** `TestHostsIgnoreAPathThroughAnUnknownSite`.
