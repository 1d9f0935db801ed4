# A static graph kept what its failed first pass had found

**Showed.** With `static_graph=True`, after an abort in the first pass, a parameter that only some ranks use never got a gradient at the others. They applied different updates until the guard next compared.
A signal in either of the first two iterations could lose the job.

**Found by** its author, on reading the reducer for [another fix](buckets-reordered-at-some-ranks.md).

**Cause.** Only the first pass sums which parameters are used, and an abort left each rank with its own. No reset makes the reducer do that again, and a rank that had not begun the pass still would.

**Fix.** Until a second pass has committed, a failure makes every rank build its reducer anew, as unpickling does. That takes no collective.

**Cost.** More of DDP's private names. Of the reducer's settings, only the hooks of `register_comm_hook()`, mixed precision and manual finalization are carried over.

**Test.** `a_static_graph_with_unused_parameters_is_right_after_an_abort` and `a_signal_in_the_first_iterations_of_a_static_graph_is_retried` in `setback_ranks.py`.
