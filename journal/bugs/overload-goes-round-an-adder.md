# News of an overload went round a leader and its adder for ever

**Showed.** Never in a run. Once any host had been overloaded, a job whose first site had an adder sent everything raw, for as long as its steps came under 2 s apart. No result was wrong.

**Found by** reading, in [the check of adders](../check-of-adders.md).

**Cause.** Every host of rank 0 passed on what it had heard. With adders two of them exchange chunks, and each renewed the other's 2 s.

**Fix.** They pass it on only to other sites.

**Test.** `TestNewsOfAnOverloadDoesNotGoRoundALeaderAndItsAdder` in `internal/host/reduce`.
