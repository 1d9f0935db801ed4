# One rank that hung ended an elastic run at every site

**Showed.** `hung_rank_ends_the_run`: the others waited twice their timeout, and raised.

**Found by** the independent checks before this round.

**Cause.** A host whose agent lives is never silent, and an abort for lateness left its site seated.

**Fix.** With `JobConfig.ExcludeLate`, which `Elastic` sets, a host withdraws when a step that it had neither sealed nor watched aborts as *late*, if enough sites remain.
The members do not choose whom to leave out: amid a step, the one that hangs looks the same as those that wait for its data.
At first every late site withdrew, and two at once could leave too few with the state. Of those that have not begun the step, now only the one that the abort names does.

[The members now decide that themselves, and amid a step too](late-sites-all-withdraw.md).

**Cost.** The others still wait one timeout. A site that was only slow must then catch up. Jobs of Go and NumPy must ask for it, since their deadlines may be short on purpose.

**Test.** `test_a_site_that_hangs_is_left_out_at_the_timeout` and `test_sites_that_are_late_together_keep_the_job` in `python/tests/test_elastic_ends.py`.
