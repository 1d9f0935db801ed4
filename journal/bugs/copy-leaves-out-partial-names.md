# A folder named `.braid-partial-*` was left out in silence

**Showed.** The copy succeeded without it.

**Found by** [an independent check](../last-check.md).

**Cause.** Any folder with that prefix was taken for Braid's.

**Fix.** A folder is left out only if it has the exact form of name, and holds nothing but a lock and tries. Any other is copied.

**Cost.** None.

**Test.** `TestOnlyBraidsOwnPartialFoldersAreLeftOut`.
