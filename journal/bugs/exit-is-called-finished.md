# `sys.exit(1)` between epochs ended a run as finished

**Showed.** An independent check, by reading, and then its test: a site that had been left out got `JobEndedError`, which says that nothing has failed, for a run that had given up.

**Found by** an independent check.

**Cause.** An exit just after closing steps [says that the run is finished](a-run-has-no-end.md). Python tells an exit handler of any other exception, but not of `SystemExit`.

**Fix.** `Elastic` keeps the script's outermost frame, whose last instruction shows whether it returned. Replacing `sys.exit` would have missed `raise SystemExit`.
`close()` used to guess too, and an independent check found it wrong both ways round, as when a failure is logged before a `finally`. It now says nothing, and `finish()` says that the run is finished.
A late site's `JobLostError` no longer claims that the run has failed.

**Cost.** One more method. After `close()` or `sys.exit(0)` a late site gets `JobLostError`, unless the script has called `finish()`.

**Test.** `test_a_run_is_called_finished_only_if_its_script_ran_to_the_end` and `test_a_run_that_closes_is_called_finished_only_if_it_says_so` in `python/tests/test_elastic_ends.py`.
