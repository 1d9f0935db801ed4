# A functional collective crashed DDP's `backward()`

**Found by** an independent check of the Python client.

**Showed.** `AttributeError`, if it was the pass's first call on the model's group.

**Cause.** Braid asks autograd whether the pass reaches the model, and such a call arrives with autograd turned off.

**Fix.** It is turned on for that question.

**Cost.** None.

**Test.** `test_a_passes_first_call_may_be_a_functional_collective`.
