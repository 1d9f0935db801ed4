# The check of the sum misses some errors of a faulty processor

**Showed** by reading the promises. If a host's own adder swaps two elements 16 apart, or errs by under 0.4% of an element, or errs in a slice that holds an infinity, the wrong sum commits.
No fault of a link or a relay can do this.

**Cause.** The check is sixteen linear sums, and must allow for rounding ([the check](../check-of-the-sum.md)).

**Open.** Nothing was tried yet. Adding each slice twice and comparing the bits would see all of these, unless the fault repeats itself, at about twice the adder's CPU.

**Test.** `TestAnAdderThatSwapsTwoElementsIsSeen` in `internal/host/tensor`.
