# `AbortedError` invited retries that could never work

**Showed.** `documented_loop_after_a_death`, `validation_with_gradients_after_abort`: the documented loop never ended. `site_that_exits_is_waited_for`: the others
waited 30 minutes for a site that had said goodbye.

**Found by** the independent checks before this round.

**Cause.** Every abort was the same to the client. The agent did not say its cause, nor know that nobody can take the place of a backend's rank.

**Fix.** An abort carries its `cause`. In a job with `no_rejoin`, a rank that goes aborts steps until one's cause is `left`. `_outcomes.py` then loses the job. It
does so too for different calls straight after a failure, and for timeouts that have used up the reprieve. A rank that gives up leaves, which tells the rest.
The departure travels between agents as a tag in a requested abort's reason: a new cause on the wire would be refused by hosts of the last release,
and `Restarted` has a meaning of its own in the protocol. The first form forgot all at any commit. An independent check then looped for ever with one lone
call in each try, so an abort now also counts as a repeat if as many steps came before it as before the last. A second check showed that this ended a run whose checkpoint
was too slow after every epoch, so timeouts add up only while no optimizer steps. Tries of varying length end after a hundred, even if an optimizer steps in each and they differ.

This also ends the suspected case in which one rank alone wraps DDP anew after a signal: its constructor's calls differ from the others', straight after a failure.

**Cost.** Every run of the backend ends with one aborted step. A site that is away for longer than twice the timeout now ends a script that retries. A failed check of a sum
straight after another failure ends the job too, since it has the same cause as results that differ.

Where a script [names its iterations](../positions.md), those take the place of optimizers' steps.

**Test.** `test_final_errors.py`; `timeouts_between_updates_are_progress` and `timeouts_in_different_iterations_are_progress` in `retry_ranks.py`.
