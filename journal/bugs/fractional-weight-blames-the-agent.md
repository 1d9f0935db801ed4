# A weight of 0.1 was blamed on the agent

**Found by** an independent check of DiLoCo.

**Showed.** `weights={"c": 0.1}` failed with "the Braid agent has gone away".

**Cause.** `join()` sent it unchecked, and the agent takes only whole numbers.

**Fix.** `join()` raises `ValueError`. **Cost.** None.

**Test.** `test_a_fraction_is_refused_as_a_sites_weight`.
