# Founding hung when two sites did not list each other

**Showed.** `founding_deadlock`.

**Found by** the independent checks before this round.

**Cause.** Each waited for every site that a listed one lists, but never spoke to those.

**Fix.** Founders pass on the first hosts that they hear, and meet them.

**Cost.** A few bytes in each notice until the job is founded.

**Test.** `TestFoundersNeedNotListEachOther`.
