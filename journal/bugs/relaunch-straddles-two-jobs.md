# A launch just after a crash hung, with a site's ranks in two jobs

**Showed** when every site's first host crashed amid a step, and all sites were launched again within seconds. Nothing committed until the timeout.

**Found by** an independent tester of the clients (`10_relaunch_deadlocks`).

**Cause.** A second host still held the old job, to learn how that step had ended. So the first host's rank joined the old job, and then waited for its neighbour in PyTorch. The old job was lost,
and the neighbour could only join the next, which needed the first rank. That one took no step, and so never heard.

**Fix.** While a rank waits for its neighbours to join, it asks its agent whether the job is over, and if so joins the next.

**Cost.** A barrier within the site after each join, `over` in the agent's `hello`, and `Job.Err`.

**Test.** `test_a_run_is_launched_again_just_after_its_first_hosts_have_crashed` in `python/tests/test_elastic_ends.py`.
