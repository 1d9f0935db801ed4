# `Fetch` gave `ErrNoResult` though a peer had the result

**Showed.** Once, after two hosts had restarted amid a commit.

**Found by** an independent check of records under faults, on real processes.

**Cause.** Only the next view settled the commit, and the new host heard of that view before its peer did. The peer answered that it had no such result.

**Fix.** A peer that still has the step open answers that the result is coming.

**Test.** `TestAFetchWaitsForAPeerThatHasYetToHearOfTheCommit`.
