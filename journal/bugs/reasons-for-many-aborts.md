# The reasons for many aborts are forgotten

**Showed.** By reading the promises. A host is cut off while more than six steps in a row abort for different reasons. It learns every outcome, but is given the reasons only for the first and the last four. For the others it may be told that it fell too far behind, and its own site is named.

**Cause.** Every message carries the whole ledger, which therefore has a bound.

**Open.** The hosts that saw those aborts still have the reasons, so a host could ask for them. It would have to hold an outcome back until it had its answer, or had given up on one, and nothing was tried.

**Test.** `TestAHostThatMissedManyAbortsIsToldTheReasonForEach`.
