# A run started from another site's weights if the first site paused

**Showed.** `first_site_lost_at_the_start`: after a pause of 4 s at the only site with the checkpoint, all trained from random weights, that site too.

**Found by** the independent checks before this round.

**Cause.** The start took its state from the first member of the moment, and a site that caught up loaded whatever the members had, though nothing had committed.

**Fix.** The start always needs the first founder, and the others wait for it. Before the start has committed, the state that members share is only that site's name, and nothing is loaded.

**Cost.** A run whose first site is lost before the start does not begin until it is back, and raises at the timeout.

**Test.** `test_the_start_waits_for_a_first_site_that_is_lost` in `python/tests/test_elastic_ends.py`.
