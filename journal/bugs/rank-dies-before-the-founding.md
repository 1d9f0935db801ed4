# A rank that died before the founding left its site a member

**Showed.** `rank_dies_before_the_founding`: every step then aborted, for ever, though enough sites were whole.

**Found by** the independent checks before this round.

**Cause.** The agent withdrew for a rank that went only once the job was joined.

**Fix.** It also withdraws just after the join, if a place is empty.

**Cost.** None.

**Test.** `test_a_rank_that_dies_before_the_founding_takes_its_site_out` in `python/tests/test_agent.py`.
