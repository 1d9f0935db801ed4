# A torchft replica died with its neighbour

**Showed.** Gloo's error came out of `optimizer.step()` at the other replica of a site.

**Found by** an independent check of elastic jobs from Python.

**Cause.** `errored()` caught only Braid's errors. It also returned `None` for a step whose group had been aborted.

**Fix.** It returns any exception, and one for such a step.

**Cost.** None.

**Test.** The first two in `python/tests/test_torchft.py`.
