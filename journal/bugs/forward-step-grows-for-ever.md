# Forward passes with no backward pass piled into one step

**Showed.** `forward_step_grows_for_ever`: 1.8 GiB after 300 passes.

**Cause.** A forward pass leaves its step open for the backward pass, and the next one joined it.

**Fix.** The first call of a model's next forward pass ends that step. Ending it as the pass begins would not do, since a pass that makes no call may be one rank's alone.

**Cost.** One more commit if a model that makes calls in its forward pass is run twice before one backward pass.

**Test.** `forward_passes_do_not_pile_up` in `retry_ranks.py`.

**Found by** the independent checks before this round.
