# A state's name had no founding in it

**Showed.** Suspected: a site with the record of an old founding could be served a newer one's state, if that kept the same number of commits. It was not reproduced.

**Found by** the independent checks before this round, as a suspicion.

**Cause.** A blob was named by the job's name and its commits alone.

**Fix.** The name holds 32 bits of the founding.

**Cost.** None.

**Test.** `TestAStateIsServedOnlyWithinItsFounding`.
