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

A third check broke that with a second group. The others were waiting there, did not hear of the world's abort, and summed their call with the repeated one. So a handler's `settle()` aborts a step of every group, and each rank that hears
does the same, once for each signal, whose number is in the abort's reason. If a signal of its own cuts that short, its `settle()` finishes it. It also found that calls which only some ranks had made, as in a validation, made those alone show a `settle()` that all had called. Only what all of a group's ranks have done counts now.
And an independent reader of the limits saw that places which differed were let pass if no rank had called `settle()`. Ranks that hold the same parameters must now always agree on when they last cleared all their gradients.

**Cost.** One more small call in each reduced pass, a second hook on each of DDP's parameters, and a look at the gradients as a pass begins. A signal costs each group a step. A script in which only some ranks come to a pass with no gradients is stopped. The rank that went back may be told of the abort too. A signal that is handled
between the last `backward()` and the update, or after a lone call that follows it, aborts one step of the others'. So does `settle()` between the passes of a join. And a script in which only some ranks call it for the count,
amid an iteration or after a skipped update, [gets `AbortedError`](../limits.md#beyond-any-fix), which says why at those ranks.

**Since replaced** by [`iteration(n)`](../positions.md), with which the script says where it is.

**Test.** The first cases of `place_ranks.py`, and `a_signal_sends_back_whichever_group_the_others_are_in`; `all_may_settle_after_calls_that_only_some_have_made` in `retry_ranks.py`; `test_positions.py`.

**Found by** three independent attempts to break [the first fix](failure-in-mid-pass.md) and its successors; the lone calls before a first pass, by its author, on reading.
