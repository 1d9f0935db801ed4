# No document said how an elastic run resumes from a checkpoint

**Showed.** By reading, and then by its test: a script that saved `elastic.iteration` after `optimizer.step()`, and set it again after a lost job, trained one batch twice.

**Cause.** The iteration was [counted too late](break-loses-an-iteration.md), and nothing said that it may be set.

**Fix.** [The document](../../docs/elastic.md) shows how. The first site's `iteration` travels with its state.

**Cost.** None.

**Test.** `test_a_lost_job_resumes_from_a_checkpoint` in `python/tests/test_elastic_state.py`, from a lost job to one process's weights.
