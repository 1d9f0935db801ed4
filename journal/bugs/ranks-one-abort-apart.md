# With two groups, a signal left the ranks one abort apart

**Showed.** A signal ended a stall that had already timed out. Or `settle()` was called on the world, between two passes of a model on a second group. The ranks then waited in different groups until the job was lost.

**Found by** an independent attempt to break [the fix for a signal beside a second group](one-rank-begins-again.md).

**Cause.** The signalled rank took the step that had timed out for its own abort, which the others never saw, so they aborted one more. And `settle()` asked only the models of its own group whether an iteration had been cut short.

**Fix.** A rank aborts a group's steps until one's outcome carries the signal's number. All see the same outcomes, so all stop at the same step. It goes by the reason that the sites agreed on, and not by an error of its own.
Where [the reasons differ](../../docs/promises.md#2-a-step-is-all-or-nothing), as at a site that has aborted alone, the ranks can still end apart, and the job is lost. In a handler, `settle()` asks the models of every group of all the ranks.

**Cost.** After such a stall the others get one more `AbortedError`. A `settle()` outside the handler is [still open](late-settle-beside-a-second-group.md).

**Since replaced** by [`iteration(n)`](../positions.md), with which the script says where it is.

**Test.** `a_signal_that_ends_a_timed_out_stall_sends_back_every_group` and `settle_finds_a_model_on_any_group` in `setback_ranks.py`.
