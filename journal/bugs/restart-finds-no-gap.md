# Restarting an agent ended a run whose groups are never all between steps

**Showed.** Two groups that span sites each open a step, and use one of its results, before the other's step has ended. An agent that was told to stop waited for its ranks' timeout.
Then a step aborted, which ends a script that does not retry. A run also ended if the agent was stopped within a round trip of a new group's forming. Nothing wrong was computed.

**Found by** its author, on reading, and an independent attempt to break the fix.

**Cause.** [A step can be taken back](upgrade-ends-the-run.md) only if no rank has seen a result of it, so the agent needed a moment at which that was true in all its jobs.
And it gave up a join although the other sites might have counted it in.

**Fix.** After two tries in vain, the agent splits each open step (`internal/run/agent/split.go`). The hosts agree on how many operations of each group have been begun, and commit those as a step that no rank hears of.
The rest has not been seen, and can be taken back. The ranks' step still commits or aborts as one, with its last part. Hosts that cut it elsewhere have a mismatch, and one that takes the first part for the last lacks its label, so both abort.

Running the seen operations again was weighed, but they may round otherwise. With two agents stopping at once, the first form had one wait for the other, which had gone.

A view cannot be installed before each host has noted its offer. So a join that is given up leaves at once if there is no offer, and otherwise waits up to three seconds for the view.

A step that one site has sealed cannot be split, and the first form never found one that was not. Hosts now hold back their votes on the next.

**Cost.** Such a restart takes a few seconds more. Error feedback counts a first part as committed, even if the rest aborts. `Join` may return three seconds after its context has ended, and succeed.
[Links that fail for longer](group-forms-as-links-fail.md) came later. A step still aborts if an agent is of an earlier build.

**Test.** `python/tests/test_upgrade_overlap.py`, and `TestAJoinThatIsGivenUpAndMadeAgainAbortsNothing`. Also `TestASplitThatFindsAStepSealedHoldsBackTheVotesOnTheNext`.
The case in which a site seals also passes if no votes are held back: on its short links a later try finds a step that is not sealed.
