# A returning DiLoCo site hung if only one rank's join timed out

**Found by** a drawn run, seed 7100 of `test_elastic_drawn_runs.py`.

**Showed.** A round outlasted the timeout, and a relaunched site never came back. One of its two ranks had logged that it went on waiting.

**Cause.** The members admitted the site between its ranks' deadlines. The rank that had timed out began again with a gather within the site, while the other was in the barrier that follows the join.

**Fix.** Only the call to the agent is repeated, which needs no other rank.

**Cost.** None.

**Test.** `test_one_rank_may_time_out_alone_as_its_site_joins` in `test_diloco_returns.py`.
