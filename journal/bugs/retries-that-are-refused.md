# Some retries that were offered are refused

**Showed.** After a signal inside a pass of a model that is sharded within its site, `settle()` raises. So does an abort on a group smaller than the world that carries
gradients, or under a pipeline's schedule. Each used to be retried, and could then give [wrong outputs](failure-in-mid-pass.md) or [wrong weights](subgroup-abort-splits-the-world.md).

**Cause.** A retry needs every rank to go back. Nothing takes back FSDP2's own collectives in a site, or tells the ranks outside a group of its abort.

**Open.** Ranks that share shards could compare their counts of those collectives, and go on if they agree. The groups of a mesh would have to commit as one. Neither has been tried.

**Cost.** Such a run ends with an error that says why.

**Test.** The first two of `test_refused_retries.py`, expected to fail.
