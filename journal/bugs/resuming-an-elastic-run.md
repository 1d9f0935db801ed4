# No document said how an elastic run resumes from a checkpoint

**Showed.** By reading, and then by its test: a script that saved `elastic.iteration` after `optimizer.step()`, and set it again after a lost job, trained one batch twice.

**Found by** the independent checks before this round, as a suspicion.

**Cause.** The iteration was [counted too late](break-loses-an-iteration.md), and nothing said that it may be set.

**Fix.** [The document](../../docs/elastic.md) shows how. `iteration` travels with the state.
An independent check then resumed a run whose first site had died earlier than the others: all got its older state, in scripts that were epochs ahead, and diverged.
So the start now takes the state of the site with the greatest iteration. One that missed the start, and has a newer checkpoint than the job, stops alone.

**Cost.** None.

**Test.** `test_a_lost_job_resumes_from_a_checkpoint` in `python/tests/test_elastic_state.py`, from a lost job to one process's weights,
`test_a_run_resumes_from_the_newest_checkpoint` and `test_a_site_that_is_ahead_of_the_job_stops_alone`.
