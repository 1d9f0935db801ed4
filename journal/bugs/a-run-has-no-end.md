# An elastic run had no end but being lost

**Showed.** `site_left_out_near_the_end`: after a pause of 3 s a site never got the model, and raised `JobLostError`.
`next_run_joins_the_last`: if one site was slower to exit, the others' next run joined the remains of the last, and died with it.

**Found by** the independent checks before this round.

**Cause.** Members learn that their state is wanted only with a step's outcome, and took no step after the last iteration.

**Fix.** `attempts(n)` ends with closing steps, which go on while a site is catching up or was lost less than 30 s ago. They are ordinary steps, so the commit protocol is as it was,
and a returning site replays them. A site that then exits aborts one more step as `Finished`. The ledger keeps that reason until the next commit, so one that comes
later still finds it in the job's last record, and gets `ErrJobEnded` or `JobEndedError`. At first that was inferred from the count of commits, but an independent check
showed that a job which was lost in a later epoch was then called finished. So was one that failed between epochs and closed in a `finally`, which now says nothing.
[Nor does `sys.exit()`.](exit-is-called-finished.md)
One that has had nothing of a job that is over joins the next of that name. Handing over the state in `close()` was considered, but by then a script may have changed its model.

**Cost.** One step and one digest at the end of each `attempts(n)`, and up to 30 s if a site has just been lost. An exit takes one abort. A loop that is left with `break` takes no closing steps, and so does not say that it has finished.
A site that is launched again into a job that is then lost waits for the others to be, until its timeout, where it used to raise.

**Test.** In `python/tests/test_elastic_ends.py`: `test_a_site_that_is_left_out_near_the_end_gets_the_model`, `test_a_site_that_comes_back_too_late_is_told_that_the_run_has_ended`, `test_a_run_that_is_lost_in_a_later_epoch_is_not_called_finished`
and `test_the_next_run_does_not_end_with_the_last`.
