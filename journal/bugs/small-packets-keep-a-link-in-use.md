# A link that passes only small packets stays in use beside a sound detour

**Open.**

**Showed.** With no controller, a direct link that dropped packets of over 400 bytes carried next to nothing for 20 to 30 s. In six simulated worlds with one to three relays a site, a stream stood still for 0 to 18 s, and then took the detour.

**Found by** an independent check of streams.

**Cause.** Not confirmed. Pings cross, so the link counts as up. By reading, each lane must find out for itself that it is choked, and a lane to a new partner must do so again.

**Tried in vain.** Calling a lane choked after 12 lost packets, and not 64, if as many small ones have arrived in a row. No wait changed.

**Test.** `TestALinkThatPassesOnlySmallPacketsIsLeftWithinSeconds` is expected to fail.
