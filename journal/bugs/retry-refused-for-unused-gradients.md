# The documented retry was refused if the optimizer held only some parameters

**Showed.** `retry_refused_for_gradients_nobody_uses`.

**Found by** the independent checks before this round.

**Cause.** The retry demanded that every gradient be clear.

**Fix.** `_spoilt.py` refuses the next pass only if none of the spoilt gradients has been cleared, and an optimizer's step if it would read one. It now also knows of a pass
under `no_sync()` whose own collective failed.

**Cost.** A gradient that is never cleared is looked at in every later pass.

**Test.** `only_gradients_that_are_read_must_be_cleared` and `a_failed_pass_under_no_sync_must_be_cleared` in `retry_ranks.py`.
