# FSDP2 that shards across the sites did not survive an abort

**Showed.** It was suspected, and `shards_across_sites_are_retried` showed it.

**Found by** the independent checks before this round, as a suspicion.

**Cause.** Its all-gathers are blocking calls, so an abort cut its passes short, and nothing of Braid's knew the model.

**Fix.** The backend finds the model at its first all-gather, and gives it the recovery that `hsdp()` has. After a failure every unit is gathered anew.

**Cost.** A look at the callers in each all-gather, of microseconds.

**Test.** That case, in `sharded_retry_ranks.py`, with an abort at each call of an iteration.
