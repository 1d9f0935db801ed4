# A broadcast wrote to its root's tensor

**Showed.** `dist.broadcast` of a tensor that the root had mapped read-only crashed that rank. Gloo only reads it.

**Cause.** Every rank copied the result into its tensor, though the root's held it already.

**Fix.** The root writes nothing. Between `begin()` and `commit()` an abort still puts its tensor back, as at every rank, since the script may have changed it after the call: there it must be writable if the step can abort.

**Cost.** None.

**Test.** `a_broadcast_only_reads_its_root` in `retry_ranks.py`.

**Found by** an independent tester of the clients.
