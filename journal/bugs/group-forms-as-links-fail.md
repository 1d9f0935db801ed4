# A step aborted if links failed just as a group formed during an agent's restart

**Showed.** An agent is told to stop when it has agreed to a job's first view, and the links then fail for over 3 s. The other site has installed the view, and its first step aborts. Nothing wrong was computed.

**Found by** its author, on reading.

**Cause.** [A join that others may be counting on](restart-finds-no-gap.md) waited only three seconds for the view.

**Fix.** For ranks that outlast their agent, it waits for as long as they do. It stops if another of the job's hosts is seen to have ended: that one may be stopping too, and whoever restarts both may be waiting for this one.

**Cost.** Such an agent stays until the links return, or its ranks give up. New: `Endpoint.JoinPatiently`.

**Test.** `test_a_group_that_forms_as_links_fail_sees_no_abort` in `python/tests/test_upgrade_outage.py`.
