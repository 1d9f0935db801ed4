# The reasons for many aborts were forgotten

**Showed.** A host is cut off while more than six steps in a row abort for different reasons. It learnt every outcome, but was given the reasons only for the first and the last four. For the others it might be told that it fell too far behind, and its own site was named.

**Found by** reading the promises.

**Cause.** Every message carries the whole ledger, which therefore has a bound.

**Fix.** A host that takes in a ledger whose middle may be blurred asks each site's first host for that stretch of its history, six reasons at a time, and holds those outcomes back meanwhile (`commit/reasons.go`).
A job that has closed still answers; an independent attempt to break the fix found that an elastic one was not asked. If nobody does for two seconds, it gives the outcomes as before: a host that knows a step to have aborted must not wait for a reason that may be in no memory.

Sending a host that lags an older ledger was weighed. It would have kept outcomes from a host that hears but is not heard.

**Cost.** A new kind of message, which an earlier build drops. Such a host hears of the aborts a round trip later for each six.

**Test.** `TestAHostThatMissedManyAbortsIsToldTheReasonForEach` in `internal/host/commit`; `TestAHostThatMissedManyAbortsBeginsEachAndIsToldWhy` in `internal/host/endpoint`.
