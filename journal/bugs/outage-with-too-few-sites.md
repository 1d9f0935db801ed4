# An outage of 15 s ended an elastic run that was down to its least sites

**Showed.** `outage_with_too_few_sites`: the healthy sites raised after ten aborts, with a timeout of 30 minutes.

**Found by** the independent checks before this round.

**Cause.** Aborts were counted while enough sites were members. But a silent site stays a member when leaving it out would not help, and an old abort is read with today's members.

**Fix.** The agent passes on each abort's cause. Only *mismatch*, *requested* and *diverged* count, and only in a row.

**Cost.** None.

**Test.** `test_an_outage_that_leaves_too_few_sites_is_waited_out` in `python/tests/test_elastic_ends.py`.
