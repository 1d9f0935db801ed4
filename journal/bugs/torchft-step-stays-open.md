# torchft's finished all-reduces were taken back

**Showed.** A tensor that was averaged between two steps went back to its old value when the next sync aborted. A last average before `shutdown()` reached only some replicas.

**Found by** an independent check of the clients.

**Cause.** An all-reduce opened a step that only the next `should_commit()` ended.

**Fix.** A backward pass's all-reduces are a step that ends with the pass. Any other is a lone call, which has committed once it has been waited for.

**Turned down, or guessed wrongly.** Committing at each wait would make the steps depend on where each replica waits.

**Cost.** A commit's delay for each all-reduce that is waited for by itself.

**Test.** `test_an_abort_takes_back_no_sum_that_was_waited_for` and `test_a_last_sum_has_committed_once_it_has_been_waited_for` in `python/tests/test_torchft.py`.
