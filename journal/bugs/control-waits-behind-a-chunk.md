# A lost control message waited for a chunk's timeout

**Showed.** It was suspected. At 4 kB/s that is a minute.

**Found by** the independent checks before this round, as a suspicion.

**Cause.** Flights were timed out in order, up to the first that was not due.

**Fix.** Control messages behind that one are looked at too.

**Cost.** None.

**Test.** `TestALostControlMessageDoesNotWaitForAChunksTimeout`.
