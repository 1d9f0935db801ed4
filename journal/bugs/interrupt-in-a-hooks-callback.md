# Ctrl-C or `sys.exit()` in a communication hook's callback hung the rank

**Showed.** Under PowerSGD, 6 of 210 drawn signals hung past the timeout. Gloo raises at once.

**Cause.** `Deferred.then` passed on only an `Exception`. PyTorch logs and drops anything else, so DDP waited in C++ for a future that nobody would complete.

**Fix.** The chained futures fail, and whoever ran the callback raises the interrupt itself, so it leaves `backward()`.

**Test.** `test_an_interrupt_in_a_callback_reaches_whoever_ran_it`, and the case "exit" in `test_unnamed.py`.

**Found by** [an independent check](../check-of-the-client.md), as R10.
