# A voter that was removed amid a ballot could complete it

**Found by** the model of a decree, once it had the rule for relays that leave the cluster file.

**Showed.** A view had two successors, with one old disk. A proposer is paused with one of two acceptances on its way. That voter's disk is put back, and another proposer has both accept its own. The other voter is then removed, and the first proposer wakes.

**Cause.** A removed voter counts as an empty disk's answer. A real one counts only if it has promised in the same life, but a removed one counted in any phase.

**Fix.** It counts only if it had been removed before the promises were confirmed. Otherwise the ballot times out, and the next counts it.

**Test.** `TestAVoterThatIsRemovedAmidABallotDoesNotCompleteIt`, and `register.pml` with `REMOVE`, which fails with `REMOVED_LATE`.
