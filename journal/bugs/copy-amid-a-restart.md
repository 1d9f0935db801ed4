# A copy that met a stopping receiver failed at once

**Showed.** It said, falsely, "it offers no folder".

**Found by** an independent check of copies.

**Cause.** A stopping endpoint refuses every stream, and a refusal was taken for no offer.

**Fix.** A refusal is retried until the patience ends. An agent with no folders listens all the same, and says so.

**Cost.** A Go program that never calls `Offer`, or an older agent with no folders, is named only when the patience ends.

**Test.** `TestACopyWaitsForATargetThatRefusesItWhileRestarting`.
