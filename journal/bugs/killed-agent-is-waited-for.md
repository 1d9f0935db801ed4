# The other sites waited an hour for the ranks of an agent that had been killed

**Showed.** `make audit AUDIT="--seed 83201"` broke its rule `deaths_are_seen`. An agent gets SIGKILL, and is not started again for a minute. The other sites' PyTorch ranks get an `AbortedError` that invites a retry at each timeout,
and a final error only after the reprieve, though those ranks can never come back.

**Found by** an independent tester of the core.

**Cause.** A fixed job took a death for silence until the host's next process was heard.

**Fix.** In a job with `no_rejoin`, a step aborts as *restarted* as soon as the relays have seen a host's process end. An agent that hands its ranks over has aborted that step before it ends, and roll calls are exempt.

**Cost.** New: `Step.AbortOnDeath`. [A death that no relay saw](death-that-no-relay-saw.md) is still waited for.

**Test.** `TestAStepMayAbortAsSoonAsAHostIsSeenToEnd` in `internal/host/endpoint`; `test_an_agent_that_dies_is_not_waited_for` in `python/tests/test_upgrade.py`.
