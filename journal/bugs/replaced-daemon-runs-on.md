# An agent or forwarder that had been replaced ran on, and dropped uploads

**Showed.** A daemon is frozen, another starts as its host, and the first wakes. Its endpoint stops, but its tunnels go on taking data, and on SIGTERM it exits with 0.

**Found by** an independent tester of the operator's tools.

**Cause.** Both commands waited only for a signal.

**Fix.** The tunnels close at once. The process ends with the error, an agent as soon as its ranks have gone, since their calls tell them why.
Its status is 3, on which the systemd unit does not start it again: it would take its host back whenever the other was restarted.

**Cost.** Another service manager must be told the same.

**Test.** `python/tests/test_replaced.py`.
