# torchft's replicas never committed after one abort

**Showed.** With a default process group of their own, healthy replicas skipped every later step.

**Found by** an independent check of the clients.

**Cause.** An abort inside an optimizer's step loses the job. That was noted for the default group, and every later quorum inherited it.

**Fix.** Each quorum keeps its own.

**Cost.** None.

**Test.** `test_a_failure_does_not_outlast_its_quorum` in `python/tests/test_torchft.py`.
