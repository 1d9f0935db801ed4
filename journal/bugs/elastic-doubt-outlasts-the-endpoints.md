# In an elastic job, a host in doubt was never told once the others had closed their endpoints

**Showed.** As for [a fixed job](doubt-outlasts-the-endpoints.md): a host votes and is cut off, and the others commit and end. It stayed in doubt until its caller gave up. Nothing wrong was applied.
A fixed job's host waited likewise if the relays that had its will restarted, as each site's only relay does in an upgrade, or took eight newer wills.

**Found by** an independent reader of the claim that nothing could be done, its author, on reading, and an independent attempt to break the fix.

**Cause.** Only endpoints knew an elastic job's outcomes. A host can adopt only a whole record, which is too large to lie in a row. And a relay kept only the eight wills that its own site's row had room for.

**Fix.** An elastic host leaves a will for each seat in its record that it has not heard to know the outcome, even one that was left out long ago. It says how many steps had committed with that seat, and whether the seat, or the whole job, is gone.
The heir takes its step's outcome from that, and leaves its record as it is, so Paxos is not touched. If it still has its seat it keeps its state, which may be the only one, and begins no step until it has heard the rest.

Every relay copies the wills of every site's row, keeps the latest 256, and shows eight at a time, in turn. [What is left](../limits.md#beyond-any-fix) is an outcome that is in no memory.

An independent attempt broke the first form in three ways. A will lay unread for 5 s, in case a live host had the reasons in full, and meanwhile news of restarts lost the job: it is now read first, and [the reasons are asked for](reasons-for-many-aborts.md).
A member that had never heard the site left none. And a closed job was forgotten after 16 others, though it had a will to leave.

An independent reader of the limits found two more. Only a site's first host left wills for other sites, and it may have crashed: the others now leave one for a site that is away. And wills were dropped after a week, with room to spare.

**Cost.** Once a job has ended with a site cut off, about 20 bytes in each row for good, up to 160. With more than eight wills in a cluster, an heir waits up to a minute for its turn, and [so does news of a loss](lost-before-its-will-is-shown.md). A fixed job's loss is said 1.5 s later.

**Test.** `TestAWillEndsADoubtInAnElasticJob` and the other tests of wills in `internal/host/endpoint`; `TestManyWillsOutlastTheRestartOfEachSitesOnlyRelay` in `internal/lab/sim`; `TestAHostWhoseFirstHasCrashedLeavesAWillForASiteThatIsAway`; `TestAWillIsKeptHoweverLongItsHeirIsAway` in `internal/relay`;
`test_a_site_hears_of_the_last_step_from_the_relays_of_agents_that_gave_up` in `python/tests/test_last_step.py`.
