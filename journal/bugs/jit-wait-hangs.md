# `torch.jit.wait()` hung on a collective's future

**Showed.** With no fault, and past the group's timeout. Gloo returns.

**Found by** an independent tester of the clients.

**Cause.** It waits with the interpreter's lock held, and Braid's threads need that to complete the future.

**Fix.** For Braid's futures it calls their own `wait()`, which also raises a step's failure.

**Cost.** Braid patches one more function of PyTorch's.

**Test.** `a_future_is_waited_for_by_jit` in `setback_ranks.py`.
