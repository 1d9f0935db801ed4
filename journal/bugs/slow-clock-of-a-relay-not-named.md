# A relay's slow clock was blamed on a host

**Found by** an independent check of the operator's tools.

**How it showed.** A relay two hours behind refused a host with a new certificate. It logged nothing, and `status` named the host.

**Cause.** Only a handshake that a node had begun itself was noted.

**Fix.** The error names its peer, so the relay can note it too, and raises `clock_behind`.

**Cost.** None.

**Test.** `TestARelayNamesItsClockIfThatTurnsAHostAway`.
