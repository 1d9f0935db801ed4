# A doubt sent one site's script back, to wrong sums or endless aborts

**Showed.** `passes_out_of_phase_after_doubt`: steps committed that added one site's first pass to the others' second. `documented_loop_second_iteration`,
`barrier_shares_a_step_after_doubt` and `validation_repeated_after_doubt`: every retry aborted. `saving_thread_stays_in_doubt`: no later checkpoint was written.

**Found by** the independent checks before this round.

**Cause.** `InDoubtError` was raised through code that cannot be resumed. If the step had committed, that site went back to a point which the others had
passed, and steps are matched by their order alone. Earlier fixes each mended one such place.

**Fix.** In a fixed job the pipeline waits for the outcome in place (`_outcomes.py`), and then returns or raises `AbortedError`. After the timeout and a reprieve,
which is the timeout again and at least a minute, it leaves the job and raises `JobLostError`.

**Cost.** `braid.torch.resolve()` is gone. A cut-off script cannot do other work while it waits, and cannot wait past the reprieve.

**Test.** `a_doubt_sends_nobody_back` and `other_threads_have_steps_of_their_own` in `retry_ranks.py`; `test_a_site_that_stays_cut_off_is_told_for_good`; the two tests
of doubt in `test_torch.py`; `test_failing_loops.py`.
