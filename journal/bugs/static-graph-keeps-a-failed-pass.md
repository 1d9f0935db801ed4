# A static graph kept what its failed first pass had found

**Showed.** With `static_graph=True`, after an abort in the first pass, a parameter that only some ranks use never got a gradient at the others. They applied different updates until the guard next compared.
A signal in either of the first two iterations could lose the job.

**Found by** its author, on reading the reducer for [another fix](buckets-reordered-at-some-ranks.md).

**Cause.** Only the first pass sums which parameters are used, and an abort left each rank with its own. No reset makes the reducer do that again, and a rank that had not begun the pass still would.

**Fix.** Until its first pass has committed, a failure makes every rank build its reducer anew, as unpickling does. That takes no collective. The second pass's order is forgotten like any other.

**Tried.** Building it anew after the second pass too. An independent attempt broke that: a retry under `no_sync()` crashed, and PowerSGD began before the buckets were reordered, and mixed its errors. And building it only at ranks that had begun the pass lost the job if a layer had been frozen since the wrapping.

**Cost.** More of DDP's private names. Of the reducer's settings, only the hooks of `register_comm_hook()`, mixed precision and manual finalization are carried over.

**Test.** The four cases of a static graph in `setback_ranks.py`.
