# Under `hsdp()`, a hook used gradients that had not come

**Found by** an independent check of the Python client.

**Showed.** An optimizer that stepped from a module's hook or autograd's last callback used the previous iteration's gradients. Clipping there clipped nothing.

**Cause.** Sums reach `.grad` only as the pass ends, and only hooks on parameters were refused.

**Fix.** From when a unit's sum sets off until the pass ends, any use of its `.grad` from Python raises, but for Braid's and FSDP2's own.

**Turned down.** A hook on optimizers would miss clipping, and updates by hand.

**Cost.** A hook that only logs such a gradient is refused too. It saw a wrong one. The right result would need the pass to wait, and an abort could not take back the update.

**Test.** `test_a_hook_cannot_use_a_gradient_whose_sum_is_under_way`.
