# A returning site replayed bytes that never committed

**Showed.** `doubt_buffer_replayed`; and `kept_results_silence_host`, in which the same copy kept a host silent for seconds.

**Found by** the independent checks before this round.

**Cause.** Results were copied from `dst` at the commit, with the endpoint locked. After a doubt the caller had that buffer back.

**Fix.** Workers copy them before the vote, a few pieces each.

**Cost.** While a site catches up, a vote waits for the copy, and a step that aborts has made one in vain. A replay still copies with the endpoint locked, at a host that is not a member.

**Test.** `TestAReplayGivesWhatCommittedThoughTheBufferWasReused`, `TestResultsAreNotCopiedAtTheCommit`.
