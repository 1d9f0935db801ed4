# A rank that began its iteration again alone was summed with the others' later passes

**Showed.** An independent check sent one site a signal between two reduced passes. If `zero_grad()` came before `settle()`, or after the next forward pass, or if another optimizer had stepped, the weights were wrong
with no error. A lone call before the retry's first pass gave a wrong sum, and two groups timed out for ever. A healthy script that called `settle()` after a skipped update was stopped. And passes that FSDP2 held counted
twice, if another optimizer had stepped, or if `model.zero_grad()` found them gathered.

**Cause.** [The first fix](failure-in-mid-pass.md) guessed at one rank whether its script had gone back. That cannot be known there. Any optimizer lifted every model's marks, and whole parameters got theirs too late.

**Fix.** Every reduced pass carries how many passes the gradients hold, and whether the weights have moved since the last (`_place.py`). If some rank has called `settle()` or heard of a failure, and they differ, the step
aborts before anyone votes. An optimizer lifts only its own marks, and a whole parameter is marked as soon as it is held.

A second check broke that: the few gradients that were looked at were all zero, or the script cleared them between its passes anyway, or it was inside `join()`, or a lone call came before `zero_grad()`. So `settle()` now
aborts a step whenever the script is handling an exception and the weights have not moved since its last pass. That needs no guess. Inside a join, where no pass compares, it does so without an exception too. For a `settle()` that comes after the handler, all gradients are looked at, and a rank is suspect until the weights have moved.
The guess is kept only where no pass compares: for a lone call, and under post-local SGD. It spares a script that clears its gradients where it always has.

**Open.** After such a late `settle()`, a repeated lone call is summed with the others' next if the gradients were cleared where they always are. Lone calls could carry the place too, at the price of a look at the gradients in each. That has
not been tried. If they have not been cleared yet, [nothing can tell](../limits.md#beyond-any-fix).

**Cost.** One more small call in each reduced pass, a second hook on each of DDP's parameters, and a look at the gradients as a pass begins. The rank that went back may be told of the abort too. A signal that is handled
between the last `backward()` and the update aborts one step of the others'. So does `settle()` between the passes of a join, and a lone call after `settle()`, if the script has just dropped gradients unused where it never has.

**Test.** The first six cases of `place_ranks.py`; `test_a_lone_call_that_is_repeated_after_a_late_settle_aborts`, expected to fail.
