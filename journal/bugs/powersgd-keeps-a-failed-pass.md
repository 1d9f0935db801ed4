# A retry under PowerSGD kept the failed pass in the hook's state

**Showed.** The run ended at slightly other weights than one with no fault.

**Found by** the independent checks before this round, as a suspicion.

**Cause.** No undo reaches the hook's errors, factors, count and random numbers.

**Fix.** They are saved at an iteration's first pass, and put back if it is done again. An independent check showed that the failed pass alone is not enough. An iteration
is known by cleared gradients, or by the weights' versions.

**Cost.** Under PowerSGD, one more copy of the errors.

**Test.** `powersgd_forgets_a_failed_pass` in `retry_ranks.py`.
