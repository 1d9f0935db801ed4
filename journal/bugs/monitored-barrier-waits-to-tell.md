# monitored_barrier outlasted its timeout

**Found by** an independent check of the clients.

**Showed.** With a rank paused, rank 0 raised only after the group's timeout.

**Cause.** It waited until it had sent its verdict to the missing rank too.

**Fix.** It sends that one without waiting.

**Cost.** None.

**Test.** `miss_a_barrier` in `test_timed_out_send.py`.
