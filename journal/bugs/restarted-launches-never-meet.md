# A launch that came again never met the others

**Showed.** `torchrun_restart_never_meets`, `relaunched_site_cannot_meet_survivors`: both waited for the timeout.

**Found by** the independent checks before this round.

**Cause.** Ranks found each other by counts: of arrivals in a store that outlives an attempt, and of a process's own meetings.

**Fix.** A launch's first rank takes a card only once its owner has answered, so old ones do no harm. `TORCHELASTIC_RESTART_COUNT` in the keys would be shorter, but each node's
torchrun counts for itself. All meetings have one name.

**Cost.** The first rank polls the store while it waits.

**Test.** `test_ranks_meet_in_a_store_that_an_earlier_launch_has_used`, `test_a_site_that_is_launched_again_meets_those_that_are_not`.
