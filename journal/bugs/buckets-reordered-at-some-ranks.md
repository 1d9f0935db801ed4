# After a failure, only some ranks reordered DDP's buckets

**Showed.** A signal in DDP's first iteration, before one rank's `backward()`, lost the job as out of phase. So did a rank that validates alone, with buffers and accumulation, if its validation failed after two iterations in a row.
And a signal during the reordering's second broadcast, with a retry under `no_sync()`, **summed gradients in different orders**, with no error until the guard next compared.

**Found by** an independent attempt to break the fixes for signals; the wrong sum by its author, on reading.

**Cause.** A pass gives the reducer an order though it fails, and some ranks had not begun it. [Resetting the reducer](ddp-reduces-under-no-sync-after-a-failure.md) dropped an order that a validating rank was waiting for,
and left the buckets as they were: new at the ranks that had seen both broadcasts, and old at the one that had not.

**Fix.** The commits decide (`_buckets.py`). After a failure every rank forgets an order, unless it is that of a pass which has committed; that one is adopted before any reset. A rank that was cut short in the second broadcast
takes the results that it has kept, if they committed. Between `begin()` and `commit()` they are provisional, so each reduced pass also compares how often the ranks have reordered, and the job is lost as soon as any rank sees them differ. Inside `join()` no pass compares.

**Tried.** Nothing else. A reset at every rank, with no regard to commits, would have made the wrong sum common.

**Cost.** A forward pass's calls share the backward pass's step only once a pass has been reduced in the new order. Braid patches one more method of the reducer.

**Test.** In `setback_ranks.py`: `a_signal_before_the_first_backward_pass_is_retried`, `a_signal_while_the_buckets_are_reordered_is_retried`, `buckets_in_different_orders_are_never_summed`, `one_rank_may_fail_in_its_own_validation`.
