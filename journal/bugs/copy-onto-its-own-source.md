# A copy onto its own source failed at its other targets

**Showed.** They were told that the source had changed.

**Found by** [an independent check](../last-check.md).

**Cause.** The first target to finish replaced the files that the others still needed.

**Fix.** A destination that has the source's stamp is synced and read back, and if it has the digest it is left in place.

**Cost.** None.

**Test.** `TestACopyOntoItsOwnSourceReachesItsOtherTargets`.
