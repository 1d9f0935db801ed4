# A wrapper's `yield from` ended DiLoCo's iterations

**Found by** an independent attempt to break [the fix of early exits](loop-that-is-closed-late.md).

**Showed.** Epochs over one iterator ran 20 of 60 iterations, and `finish()` succeeded.

**Cause.** The iterator was a generator, which the wrapper closed as it was freed.

**Fix.** It has no `close()`.

**Cost.** None.

**Test.** `test_a_wrapper_that_is_closed_does_not_end_the_iterations`.
