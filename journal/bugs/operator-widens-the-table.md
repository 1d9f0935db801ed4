# An operator's key could widen every table for good

**Showed.** It was suspected. One report of 32 sites did it.

**Found by** the independent checks before this round, as a suspicion.

**Cause.** A relay widened its table before it looked at the client's role.

**Fix.** Only a host's report widens it.

**Cost.** None.

**Test.** `TestOnlyAHostsWorkWidensTheTable`.
