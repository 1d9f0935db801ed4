# A rank that began its iteration again alone was summed with the others' later passes

**Showed.** An independent check sent one site a signal between two reduced passes. If `zero_grad()` came before `settle()`, or after the next forward pass, or if another optimizer had stepped, the weights were wrong
with no error. A lone call before the retry's first pass gave a wrong sum, and two groups timed out for ever. A healthy script that called `settle()` after a skipped update was stopped. And passes that FSDP2 held counted
twice, if another optimizer had stepped, or if `model.zero_grad()` found them gathered.

**Cause.** [The first fix](failure-in-mid-pass.md) guessed at one rank whether its script had gone back. That cannot be known there. Any optimizer lifted every model's marks, and whole parameters got theirs too late.

**Fix.** Every reduced pass carries how many passes the gradients hold, and whether the weights have moved since the last (`_place.py`). If some rank has called `settle()` or heard of a failure, and they differ, the step
aborts before anyone votes. The guess is kept only for a lone call, which no pass would protect. An optimizer lifts only its own marks, and a whole parameter is marked as soon as it is held.

**Cost.** One more small call in each reduced pass, and a second hook on each of DDP's parameters. The rank that went back is told of the abort too. A lone call straight after `settle()` and a skipped update still aborts a step.
One that a script repeats *before* it clears its gradients is summed with the others' next, in an iteration that all then do again.

**Test.** The first four cases of `place_ranks.py`.
