# A retry under PowerSGD kept the failed pass in the hook's state

**Showed.** The run ended at slightly other weights than one with no fault.

**Cause.** No undo reaches the hook's errors, factors, count and random numbers.

**Fix.** They are saved at an iteration's first pass, and put back if it is done again. An independent check showed that the failed pass alone is not enough. An iteration
is known by the weights' versions, so in the first one, or if they are changed through `.data`, only the last pass is taken back.

**Cost.** Under PowerSGD, one more copy of the errors.

**Test.** `powersgd_forgets_a_failed_pass` in `retry_ranks.py`.
