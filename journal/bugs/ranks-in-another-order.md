# Ranks in another order on a site's hosts added the wrong shards together

**Showed.** `ranks_in_another_order`: attempts committed with gradients that were 14% to 27% wrong.

**Found by** the independent checks before this round.

**Cause.** The agent pairs ranks by host and local rank, but a rank's shard follows from its number in PyTorch's world. Sites compared only how many ranks they had.

**Fix.** The order of the ranks on the hosts, and the ranks a host, are among the job's settings (`JobConfig.Layout`). A site that differs cannot join, and is told how to set the order.
Dealing shards otherwise would not serve FSDP2, whose shards are fixed by the mesh.
Only a site's first host is refused by the others, so one that joined a moment later waited until its timeout, and the test hung once. A refused rank now joins again until its neighbours have been refused too
(`test_a_host_that_joins_after_its_site_was_refused_is_refused_too`).

**Cost.** The agent's `join` has a new field. An agent from before cannot join an elastic job that has several ranks a host.

**Test.** `test_a_site_whose_ranks_lie_otherwise_on_its_hosts_cannot_join` in `python/tests/test_elastic_state.py`.
