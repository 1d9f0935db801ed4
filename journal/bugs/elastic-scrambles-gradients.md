# Under `Elastic` and DDP, some parameters got scrambled gradients

**Showed** with no fault and no error. A complex parameter's gradient was the first half of its real and imaginary parts, taken as real numbers. All sites were wrong alike, so the guard passed.

**Found by** an independent tester of the clients (`5_elastic_complex_gradients`), who also found the parameter with gaps. The fix's author found the last case, on reading.

**Cause.** `Elastic` copies each average out of DDP's bucket, since DDP leaves alone what its own world has not used. It trusted `bucket.gradients()`, which knows nothing of complex numbers, and took the strides from `empty_like()`.
Those are not the bucket's for a transposed parameter with gaps, nor for one that was laid out anew after DDP had wrapped it.

**Fix.** `torch/_replica.py` cuts the bucket as DDP does. It also compares each part once with the gradient that DDP has put there, so a layout that it cannot know is an error.
An independent attempt to break the fix found that this comparison raised for an empty parameter.

**Cost.** One comparison for each parameter, in the first pass.

**Test.** `test_complex_parameters_and_those_with_gaps_get_their_own_gradients`, `test_a_parameter_may_be_empty` and `test_a_parameter_that_was_laid_out_anew_after_ddp_is_refused` in `python/tests/test_elastic_state.py`.
