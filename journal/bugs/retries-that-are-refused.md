# Some retries that were offered are refused

**Showed.** After a signal inside a pass of a model that is sharded within its site, `settle()` raised. So did an abort on a group smaller than the world that carries
gradients, or under a pipeline's schedule. Each used to be retried, and could then give [wrong outputs](failure-in-mid-pass.md) or [wrong weights](subgroup-abort-splits-the-world.md).

**Cause.** A retry needs every rank to go back. Nothing takes back FSDP2's own collectives in a site, or tells the ranks outside a group of its abort.

**Fix,** in part. Ranks that share shards, or tensor parallelism, compare through their launch's store how many of the site's collectives each has started, and go on if they agree.
A part of the world may retry if its ranks have not talked to others since their optimizer stepped. If they have, as to log the last loss, it may retry a backward pass all the same,
and only a call to others that comes before that pass has been made again is refused (`_script.py`). Passes are counted from the optimizer's step: an independent check got a wrong sum when they
were counted from the weights' last change, which a forward pass can make.

**Open.** A rank that is one collective ahead waits for its neighbour inside Gloo or NCCL, where no handler runs, so the site's groups would have to be made anew. A mesh's groups, and a pipeline's layers, would
have to commit as one, or Braid would have to run an aborted step again by itself. Neither has been tried.

**Cost.** Such a run ends with an error that says why, up to 10 s after the signal.

**Test.** `test_refused_retries.py`, whose fourth is expected to fail; `a_forward_pass_that_writes_the_weights_ends_no_retry`, `a_signal_among_shards_is_final`, `pipelines_are_guarded`.

**Found by** its author, as the cost of two fixes.
