# Some damage inside a host is still unseen

**Showed** when an independent reader checked [the limits](../limits.md). It takes faulty memory or a faulty processor in a training host; no link or relay can cause it.

**Cause.** `src` is first read when its slice is added, and `dst` is last hashed up to 1.4 s before the vote. And [adding twice](adder-errors-that-cancel.md) cannot see
an adder that makes the same error both times, if that is one which the linear check misses.

**Open.** Nothing was tried yet. Hashing `src` at the call and `dst` at the vote would each put a pass over the whole tensor on a step's critical path. Only another host could check the adder.

**Test.** `TestABitFlippedInSrcAfterTheCallAbortsTheStep` in `internal/host/endpoint`. `TestWhatTheCheckSeesAndWhatItCannot` shows what the linear check misses.
