# A broadcast wrote to its root's tensor

**Showed.** `dist.broadcast` of a tensor that the root had mapped read-only crashed that rank. Gloo only reads it.

**Cause.** Every rank copied the result into its tensor, though the root's held it already.

**Fix.** The root writes nothing. Between `begin()` and `commit()` the script may change the tensor after the call, so an abort puts it back, but only if its bits differ. The first form always did, and so still crashed.

**Cost.** An abort compares the root's tensor with its copy.

**Test.** `a_broadcast_only_reads_its_root` in `retry_ranks.py`; `an_abort_only_reads_a_broadcasts_root` in `setback_ranks.py`.

**Found by** an independent tester of the clients.
