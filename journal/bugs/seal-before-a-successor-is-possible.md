# A returning site stopped a member that had too few relays to seat it

**Showed.** A sole member trained with two of the cluster's four relays long dead. When another site's host came back, it committed nothing until a relay was started.

**Found by** an independent check of the new rules of agreement, on real processes.

**Cause.** A successor must now wait until enough relays know of the panel. Only the proposal looked at that, and the member had sealed before it.

**Fix.** No delegate calls for seals while that wait lasts. The members go on, and the site is seated once a relay is back.

**Cost.** Until then each step pauses for 5 s, as for any seat that cannot be given.

**Test.** `TestASiteThatTooFewRelaysCanSeatStopsNoStep`.
