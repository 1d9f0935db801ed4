# Restarting an agent deadlocked a run whose sites have several hosts

**Showed.** `restart_deadlocks_two_hosts`: DDP with a BatchNorm on two hosts a site, and one daemon agent is restarted. Every rank hangs until its timeout.

**Found by** an independent tester of the operator's tools.

**Cause.** In a broadcast only one rank of a site has a transfer, and the others wait for it. Their agents had not begun the step, so they never saw [the pause](upgrade-ends-the-run.md), and the roll call waited for them.

**Fix.** A host that has been asked to hold its results back begins each step by itself.

**Cost.** None.

**Test.** `test_a_host_whose_ranks_wait_for_another_hosts_result_takes_part_in_the_handover` in `python/tests/test_upgrade.py`.
