# A dead rank that had asked to commit passed for alive

**Showed.** A rank was killed at each site, one of them while it waited in `all_reduce()`. Each part of the state lived on, but all got `JobLostError`.

**Found by** an independent check of elastic training, on real processes.

**Cause.** The agent withdrew such a rank only after the step's outcome, since `Withdraw` forgot the vote. Meanwhile the other sites counted on its site, and gave up their state.

**Fix.** `Withdraw` reports the loss at once, and keeps a vote that has been cast, so `Commit` still gives the true outcome. The agent no longer waits.

**Test.** `test_a_rank_that_dies_after_asking_to_commit_takes_its_site_out_at_once`, `TestAHostThatWithdrawsAfterItsVoteIsToldOfTheCommit`.
