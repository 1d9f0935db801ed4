# An outage during an agent's restart ended a run of two sites

**Showed.** Two sites, a timeout of 32 s, and an outage of 13 s that begins a second or two after an agent's SIGTERM. The other site's ranks see an abort, which ends a fixed PyTorch run. Nothing wrong was computed.

**Found by** an independent tester.

**Cause.** A pause is an abort that agents know by its reason. The old agent had decided it, and [left after a quarter of the timeout](old-agent-outstays-its-ranks.md). Its will carries no reason, and no third site had one to give.

**Fix.** An agent that has paused a job stays until the job's other hosts have heard so, for up to the ranks' timeout. Its successor could do nothing for that job any sooner. The quarter begins after that.
A host that has read a will meanwhile does not say that it has heard until it has the reason too.
At first only a site's first host stayed, and the test failed now and then with two hosts a site. The second left a will, and a host that hears of an abort from a will's reader does not ask for the reason. Now every stopping host stays until the other sites' first hosts have it.

**Tried.** Taking any abort with no reason for a pause was weighed. Where it was none, hosts would differ on what their ranks had seen, and the job would end.

**Cost.** In such an outage the next agent starts later, for the host's other jobs too. New: `Job.Shutdown`.

**Test.** `test_a_pause_that_the_other_site_has_not_heard_of_shows_as_no_abort` in `python/tests/test_upgrade_outage.py`; `TestAHostThatHasReadAWillIsOwedTheReasonUntilItHasThat` in `internal/host/endpoint`; `TestEveryHostThatShutsAJobDownStaysUntilOtherSitesHaveTheReason`.
