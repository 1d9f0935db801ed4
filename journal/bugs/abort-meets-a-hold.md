# An abort in the step at which an agent was being restarted deadlocked the run

**Showed.** `restart_meets_an_abort`: one site calls `abort()` while another's agent is stopping. The other ranks hear of it only at their timeout.

**Found by** an independent tester of the operator's tools.

**Cause.** Their results were [being held](upgrade-ends-the-run.md) for a pause, so they never voted; and their agents looked only for that pause.

**Fix.** A step that has aborted for any other reason is no longer held.

**Cost.** None.

**Test.** `test_a_step_that_aborts_while_its_results_are_held_ends` in `python/tests/test_upgrade.py`.
