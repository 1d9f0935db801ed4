# A rank's death in an outage was announced for only 30 s

**Showed.** By reading. If the outage lasted longer, the other sites waited until their timeout, and were then told only that the host was silent.

**Found by** reading; whose, was not recorded.

**Cause.** The agent closes a job that has no ranks left after 30 s, to free their memory, and a closed job asks for nothing.

**Fix.** An abort that is still undecided when its job closes goes into [the message that the endpoint owes](agent-ends-too-soon.md) its neighbours. They ask for it in the closed job's name, at whatever step
they have come to, until an outcome gives that reason. An abort is always safe to ask for. Keeping the job open instead would have held its memory and its name.

**Cost.** That message may now have data. An agent whose command ends in an outage stays until the others have heard, for up to the ranks' timeout.

**Test.** `TestAnAbortThatWasAskedForInAnOutageIsHeardAfterTheJobHasClosed` in `internal/host/endpoint`; `test_a_death_is_heard_though_the_outage_outlasts_the_dead_ranks_job` in `python/tests/test_last_step.py`.
