# Calls that work on Gloo failed

**Showed.** A call's own timeout was ignored. Keywords, unequal parts in a reduce-scatter and the group's store raised, and the check for NaN did nothing.

**Found by** an independent check.

**Cause.** The group's methods are Python's, and read only part of one overload.

**Fix.** One function reads every overload, and a step has its calls' timeout. See [trainers.md](../trainers.md).

**Test.** `test_the_contract[calls]` and `[timeouts]`.
