# A forwarded connection that was opened in a long outage was reset

**Showed.** Suspected from reading, and then reproduced: a connection was reset if the far forwarder could not be reached for a minute, or it waited
so long behind 4,096 others.

**Found by** the independent checks before this round, as a suspicion.

**Cause.** All that came before the first byte had one limit of a minute, though Braid promises to set none of its own.

**Fix.** The near end waits for as long as its program's connection lasts, and the far end for as long as the stream does. Only connecting to the
destination keeps the limit.

**Cost.** A connection to a host that never starts is held until its program gives up.

**Test.** `TestAForwardedConnectionWaitsOutALongOutage` in `internal/run/apitest`.
