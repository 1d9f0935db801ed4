# Two sites drew the same data after a site was added

**Showed.** `rank_is_not_unique`: a site that had only relayed was given a host, and got the `elastic.rank` of one that was running.

**Found by** the independent checks before this round.

**Cause.** Sites were numbered by their place among those that had hosts at the time.

**Fix.** `hello` gives every site's permanent id, and both the ranks and the guard's table use that.

**Cost.** Ranks have gaps where a site takes no part. `braid.Site` has a field `ID`, and the Python client needs an agent that sends `site_ids`.

**Test.** `test_ranks_leave_room_for_a_site_that_has_no_hosts_yet` in `python/tests/test_elastic_state.py`.
