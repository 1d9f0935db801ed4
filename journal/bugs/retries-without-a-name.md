# Retries without iteration() gave wrong models

**Found by** independent checks of the client, and a reading of the limits.

**Showed.** After an abort, ranks that left a call out were summed with those that repeated it. A batch that was repeated after the update stepped twice. Gradients that were averaged by hand, and not cleared, counted twice.

**Cause.** Braid guessed from a script's next calls whether it had gone back or gone on.

**Fix.** After a failure, any call but `iteration(n)` loses the job, and so does that if a model has run in a try that had no name. The guessing has gone. That also stops a retry after a callback that did not look at its future. An optimizer's step raises if a try and its retry have both added to a gradient.

**Tried.** Letting a named try repeat its failed call was rejected: a rank that leaves the call out has then begun as many steps.

**Cost.** One line in every retry loop. A lone call needs its own name to be repeated. A rank that begins again with no failure and no word, or uses a name twice, still makes the same calls as a right script.

**Test.** `nothing_follows_a_failure`, `test_retry_loops.py` and `test_gradients_that_are_averaged_by_hand_must_be_cleared_too`.
