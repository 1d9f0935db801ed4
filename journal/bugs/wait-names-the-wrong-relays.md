# One of two members named relays that could not help it

**Showed.** Succession seed 1822. The other member restarts, and so do most of this one's relays. One of the other site's is down. The job waited, rightly, but asked for the way to its own relays to be mended, which were all there.

**Found by** the simulator.

**Cause.** Either site's relays would do, and it always named its own.

**Fix.** Once its own have forgotten, it names the other site's.

**Cost.** None.

**Test.** `TestOneOfTwoNeedsMoreThanHalfOfThePanel`.
