# A script with no optimizer that begins again after a signal repeats a call

**Showed** by reading, and then by its test. A script has no `torch.optim` optimizer, and no model on the world. One rank has a signal between two calls, calls `settle()` in its handler, and begins again. Its first call is summed with the others' second.

**Found by** an independent reader of [the fix for scripts with one](signal-where-no-model-spans-the-world.md).

**Cause.** Nothing shows that such a script has iterations, or where they end. So `settle()` aborts nothing, and only returns the count of the steps that have committed.

**Open.** No fix was tried. To abort after every such signal would stop the scripts that go by that count, as the reference asks, and expect no `AbortedError`.

**Test.** `test_a_script_with_no_optimizer_repeats_no_call` in `python/tests/test_lagging.py`.
