# A returning site ran the ends of the epochs that it had missed

**Showed.** By reading, and then by its test: with one `attempts()` for each epoch and a scheduler's step between them, a site that came back in the third
epoch stepped the scheduler twice more. Every site then stopped with `DivergedError`.

**Cause.** It loaded the members' state in the first call, which returned at once, as did the second.

**Fix.** Until a site takes a step with the state that it has fetched, each `attempts()` loads that again.

**Cost.** One load for each epoch that is passed over.

**Test.** `test_a_site_that_passes_over_epochs_undoes_their_ends` in `python/tests/test_elastic_state.py`.
