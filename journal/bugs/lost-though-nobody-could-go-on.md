# An elastic job was lost though a survivor had to have the last state

**Showed** when an independent reader checked [the limits](../limits.md). If most first hosts restarted together, all got `ErrJobLost` and went back to their checkpoint.

**Found by** an independent reader of the limits.

**Cause.** The rule assumed that those sites may have gone on without the survivors. But if they are fewer than `MinSites`, with every site that is not a member, they cannot have committed.

**Fix.** `commit/revival.go`. Where the job would be lost, every site says which members have gone, and whether it has voted. If all agree, some survivor has not voted, and every host of the cluster is [accounted for](lost-beside-an-idle-host.md),
the survivors become the members and the open step aborts. Rounds, views and steps jump past any that were forgotten. A timer decides only when to try: a site that has spoken never votes in the old round, nor believes a lesser record.
An independent check broke the first form: a survivor's host had been started on another machine, which had committed more. So a survivor first asks [all its relays](spare-beyond-a-split-lan.md) whether they know of a successor.
[The limits](../limits.md#beyond-any-fix) say why each condition is needed.

**Cost.** Two fields in the notice. An elastic job's step numbers can now jump, as a fixed job's do.

**Test.** Simulator: `TestAnElasticJobThatNeedsEverySiteOutlivesMostOfThem`, `TestASurvivorThatHasVotedDoesNotGoOn` and `TestCasualtySeeds`; `test_a_run_that_needs_every_site_outlives_the_first_hosts_of_most` in `python/tests/test_elastic_ends.py`.
