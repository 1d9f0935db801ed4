# Damage to a caller's buffer went unseen while Braid held it

**Showed** when an independent reader checked [the limits](../limits.md). It takes faulty memory in a training host, or a caller that writes a buffer which it has lent; no link or relay can cause it.

**Found by** an independent reader of the limits.

**Cause.** `src` was first read when its slice was added, which may be seconds after the call. `dst` was last hashed before the vote, and a vote may wait as long as the slowest member takes.

**Fix.** All of `src` is hashed first, in blocks that outlive a change of members, and a slice that no longer matches aborts the step before its chunk leaves.
`Commit` hashes `dst` once more as its last act. It is then too late to abort, so a change closes the job at that host, with an error; it can join again and fetch.
What is left is [beyond any fix](../limits.md#beyond-any-fix): damage before the first read or after the last, and a processor that errs alike in the sum and in its checks.

**Cost.** Two more passes over `src`, one of them in the cache, and one over `dst`. The first and the last are on a step's critical path, shared among the host's cores. A replayed step hashes its results with the endpoint locked, as it copies them.

**Test.** `TestABitFlippedInSrcAfterTheCallAbortsTheStep` and `TestSrcIsGuardedWhileItWaitsForItsTurn` in `internal/host/endpoint`; `TestAResultThatChangesAfterTheVoteIsNotHandedOver` and `TestAReplayedResultThatChangesIsNotHandedOver`.
An independent check found no false alarm in 562 drawn steps; a reader found that replays had been left out.
