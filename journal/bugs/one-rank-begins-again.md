# A rank that began its iteration again alone was summed with the others' later passes

**Showed.** An independent check sent one site a signal between two reduced passes. If `zero_grad()` came before `settle()`, or after the next forward pass, or if another optimizer had stepped, the weights were wrong
with no error. A lone call before the retry's first pass gave a wrong sum, and two groups timed out for ever. A healthy script that called `settle()` after a skipped update was stopped. And passes that FSDP2 held counted
twice, if another optimizer had stepped, or if `model.zero_grad()` found them gathered.

**Cause.** [The first fix](failure-in-mid-pass.md) guessed at one rank whether its script had gone back. That cannot be known there. Any optimizer lifted every model's marks, and whole parameters got theirs too late.

**Fix.** Every reduced pass carries how many passes the gradients hold, and whether the weights have moved since the last (`_place.py`). If some rank has called `settle()` or heard of a failure, and they differ, the step
aborts before anyone votes. An optimizer lifts only its own marks, and a whole parameter is marked as soon as it is held.

A second check broke that: the few gradients that were looked at were all zero, or the script cleared them between its passes anyway, or it was inside `join()`, or a lone call came before `zero_grad()`. So `settle()` now
aborts a step whenever the script is handling an exception and the weights have not moved since its last pass. That needs no guess. Inside a join, where no pass compares, it does so without an exception too. For a `settle()` that comes after the handler, all gradients are looked at, and a rank is suspect until the weights have moved.

That left a guess for lone calls, from where the script usually cleared its gradients. It missed a repeated call wherever they were still there, or were always cleared, and it aborted steps for nothing. A script that clears them
between its passes applied one wrong update before its error. Having lone calls carry the place would not do, as the places are equal. So the guess has gone (`_script.py`). After a `settle()` amid an iteration, a rank's next step that
could be a repeat has one more operation, and so commits only if every rank has called it. In a handler, `settle()` also aborts a step if the iteration has so far made only lone calls, which were summed wrongly too.

**Cost.** One more small call in each reduced pass, a second hook on each of DDP's parameters, and a look at the gradients as a pass begins. The rank that went back may be told of the abort too. A signal that is handled
between the last `backward()` and the update, or after a lone call that follows it, aborts one step of the others'. So does `settle()` between the passes of a join. And a script in which only some ranks call it for the count,
amid an iteration or after a skipped update, [gets `AbortedError`](../limits.md#beyond-any-fix), which says why at those ranks.

**Test.** The first eight cases of `place_ranks.py`; `test_a_lone_call_that_is_repeated_after_a_late_settle_aborts`.

**Found by** two independent attempts to break [the first fix](failure-in-mid-pass.md); the lone calls before a first pass, by its author, on reading.
