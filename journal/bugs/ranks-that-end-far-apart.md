# DiLoCo's exit status hung a site

**Found by** an independent attempt to break [the fix of early exits](loop-that-is-closed-late.md).

**Showed.** With two torchrun nodes and restarts, one node restarted alone and waited for good. Without torchrun, a first rank that called `sys.exit()` waited for the timeout, while its neighbour waited for it.

**Cause.** Only the last rank to end failed, and the rank that served the store stayed until then.

**Fix.** Each rank waits 30 s at most, and one write to the store decides whether all fail or none.

**Cost.** A rank that calls `sys.exit()` alone in the loop ends 30 s later.

**Open.** If the ranks end further apart, as when one saves for long, each only logs the error. A rank cannot tell a neighbour that saves from one that waits for it in a collective. To close its groups first was not tried.

**Test.** Those of `ending_apart` in `test_diloco_breaks.py`, of which one is expected to fail.
