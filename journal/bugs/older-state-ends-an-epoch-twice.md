# A site that was given an older state ended an epoch twice

**Showed** after two faults. One site was cut off as it caught up, so its state was kept. Another was left out an epoch later, got that state, replayed over the epoch's end, and used `break` there again.
Its script was an epoch ahead from then on: its gradients counted with the wrong data, and its checkpoints had the wrong epoch. With a scheduler, every site raised `DivergedError`. A site that came back with a checkpoint could do the same.

**Found by** an independent tester of the clients (`9_older_state_skips_an_epoch`).

**Cause.** `Elastic` dealt with a state that is ahead of the script, but yielded attempts from one that is behind it.

**Fix.** It gives back a state from before the iteration with which `attempts()` was called. A host that withdraws without having replayed a step gets one from the present.
If the job itself is behind, as with a checkpoint that it never had, the site raises before any attempt. That replaces the rule which found such a site out after its first step.

**Cost.** A second fetch, for which the members pack their state again. A site that is catching up with the older state then starts again too.

**Test.** `test_a_site_replays_no_epoch_that_its_script_has_ended` and `test_a_site_whose_checkpoint_is_ahead_of_the_job_gives_no_gradient` in `python/tests/test_elastic_numbers.py`.
