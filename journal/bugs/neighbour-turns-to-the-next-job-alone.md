# One rank of a site could turn to the next elastic job while its neighbour went on

**Showed.** Only with a stand-in for the job. One rank hears that the job which it has joined is over, just as the site's barrier ends. It waits in the next job for its neighbour, which waits for it in Gloo, until the timeout.

**Found by** an independent check, as a suspicion.

**Cause.** A rank that had entered the barrier could still leave for the next job, and nothing told those that had passed it.

**Fix.** It joins in the background. After the barrier the ranks tell each other whether any is joining, and until none is, all go on looking whether their job is over.

**Cost.** One more collective inside the site, when it joins.

**Test.** `test_no_rank_goes_on_while_its_neighbour_joins_the_next_elastic_job`.
