# A negative number of groups hung every step

**Showed.** A job with `Groups: -1` joined, and no step ended.

**Found by** an independent check of streams and collectives.

**Cause.** The leader divided the opening by that number, and the members refused the negative shares.

**Fix.** `Join` refuses it.

**Cost.** None.

**Test.** `TestJoinRefusesANegativeNumberOfGroups`.
