# Where no model spans the world, a `settle()` after the handler does not stop a repeated call

**Showed.** DDP inside each site, and one call on the world in each iteration. One site handles a signal, calls `settle()` after its `except` block, and begins again. Every later sum mixes two iterations, with no error.

**Found by** an independent attempt to break [the fix for `settle()` in the handler](signal-where-no-model-spans-the-world.md).

**Cause.** Such a `settle()` marks the next step only if a model is on one of Braid's groups, which all of that group's ranks know alike. Without one it is taken for a script that wants the count.

**Tried.** Marking the step wherever a rank has an optimizer, and comparing the optimizers' steps after any mismatch. That turned the case above into `JobLostError`. But it aborted a right script with no fault, in which only one rank
has an optimizer, as a learner beside actors does, and all call `settle()` for the count, as the reference offers. It was taken out.

It would not have been enough either. A marked step that times out shows the others no mismatch, so the ranks would have to compare after every abort, which would end that same script at its first timeout.

**Fix.** It no longer matters where `settle()` is called. The next call needs [`iteration(n)`](../positions.md), or loses the job.

**Test.** `a_late_settle_where_no_model_spans_the_world` in `position_ranks.py`.
