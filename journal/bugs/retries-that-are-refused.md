# Some retries that were offered are refused

**Closed.** [A fixed job no longer tries a step again](../run-once.md#fixed-jobs). The rest of this file is of the design before that.

**Showed.** After a signal inside a pass of a model that is sharded within its site, `settle()` raised. So did an abort on a group smaller than the world that carries
gradients, or under a pipeline's schedule. Each used to be retried, and could then give [wrong outputs](failure-in-mid-pass.md) or [wrong weights](subgroup-abort-splits-the-world.md).

**Cause.** A retry needs every rank to go back. Nothing takes back FSDP2's own collectives in a site, or tells the ranks outside a group of its abort.

**Fix,** in part. Ranks that share shards, or tensor parallelism, compare through their launch's store how many of the site's collectives each has started, and go on if they agree.
A part of the world may retry under [`iteration(n)`](../positions.md), which sends the other ranks back too, even if they share a group in the site.
A rank that waited in `recv` took no step, so it heard of no abort until the timeout. It now asks the sender's mailbox every two seconds whether that has begun this try again. If so the receive is withdrawn, raises `AbortedError`, and may be repeated.
A receive from any source asks the group's ranks in turn. It used to time out, or to take the message of its sender's next try.
Asking its own agent for the last abort would not do: that does not say whether the sender has gone back or gone on, with its message still under way.

Ranks that have finished the iteration cannot go back, so a failure or a signal after their last step loses the job. A vote at each iteration's end would narrow that, at two wide-area delays; a script can have it with a `barrier()`.
A rank that is one collective ahead waits for its neighbour inside Gloo or NCCL, where no handler runs, so the site's groups would have to be made anew. A mesh's groups, and a pipeline's layers, would
have to commit as one, or Braid would have to run an aborted step again by itself. Neither has been tried.

**Cost.** Such a run ends with an error that says why, within 10 s and twice the longest try. A rank that waits in a `recv` inside a backward pass or a callback, hears of no abort, so there it ends only at the timeout.

**Test.** `an_iteration_is_not_begun_again` and `nothing_follows_a_failure` in `position_ranks.py`.

**Found by** its author, as the cost of two fixes.
