# Ctrl-C on an agent whose log went to `tee` lost a checkpoint

**Showed.** `ctrl_c_with_tee`: Ctrl-C ends `tee` too. The agent dies at its next line of log, while its command is saving.

**Found by** an independent tester of the operator's tools.

**Cause.** Go ends a process that writes to a broken standard error, unless it catches SIGPIPE.

**Fix.** The agent, the forwarder, relays and the controller catch it. The agent's command still gets the default.

**Cost.** None.

**Test.** `test_the_agent_outlasts_the_reader_of_its_log` in `python/tests/test_agent_signals.py`.
