# Gradients that were accumulated over attempts were lost

**Showed.** `accumulation_over_attempts`: with `step()` after every fourth attempt, one site's relaunch left the weights 41% off, alike everywhere.

**Found by** the independent checks before this round.

**Cause.** A failed attempt clears the gradients, and they are no part of the state that a returning site gets.

**Fix.** Such a loop is refused in its second attempt, under DDP and FSDP2, just before the first new gradient is added. The error says how to accumulate within an attempt.
Keeping them would take a copy of every gradient in every attempt, since most loops call `zero_grad()` only after the attempt has begun.

**Cost.** With `set_to_none=False`, one pass over the gradients in each attempt. Parameters that need gradients and are in no optimizer must be cleared too.

**Test.** `test_gradients_cannot_be_accumulated_over_attempts` in `python/tests/test_elastic_state.py`.
