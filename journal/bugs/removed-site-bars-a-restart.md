# Once a dead site was out of the cluster file, an agent's restart ended its elastic ranks

**Showed.** One of three sites dies for good, and is taken out of the cluster file, as the documents advise. Later another site's daemon agent is restarted, and its ranks raise `AgentError`: no site has that name.

**Found by** an independent tester of the operator's tools. The second cause, by its author on reading.

**Cause.** The ranks join the next agent with their first list of hosts. And a broadcast's root is a place in that list: ranks that gave none, and so meant the whole cluster, could come to name another site.

**Fix.** For ranks with a ticket, the agent leaves out the far sites that the cluster no longer has. The ticket also carries the sites as the rank numbers them, and a root is found by its name.

**Cost.** One more field in a ticket.

**Test.** `python/tests/test_upgrade_shrunk.py`.
