# An `abort()` early in `backward()` was ignored

**Found by** an independent check of the PyTorch fixes.

**Showed.** A hook on the output aborted for a NaN. The pass committed, and every weight became NaN.

**Cause.** No gradient had set off, so no step was open, and `abort()` returned.

**Fix.** Inside a model's pass it first opens the step.

**Cost.** None.

**Test.** `test_an_abort_anywhere_in_a_models_pass_fails_it`.
