# Founders waited for ever on a mark from the run before last

**Showed.** Site c leaves a run, which then crashes. A second runs without c, and ends. The relays of a restart, and a third is started there alone. It waited for b, whose relays it said had forgotten.

**Found by** an independent tester. It came with [the fix of old marks](founders-believe-an-old-mark.md).

**Cause.** The relays of c kept its mark of the first run, which names b. Only the founder's own last mark could show that to be old.

**Fix.** Founders have looked into every site that a mark names. So once they have founded a job they strike those names out, at the sites that have no part in it.

**Tried.** To compare the two marks' rounds would rest on two sites' clocks, and a second job on their being wrong.

**Cost.** Three more inquiries to each such site. One that is out of reach just then keeps its mark as it was.

**Test.** `TestARunIsFoundedThoughAnIdleSiteKeepsAMarkFromBeforeTheLast`.
