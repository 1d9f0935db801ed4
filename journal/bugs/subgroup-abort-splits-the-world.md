# A retry on a part of the world left the rest an iteration ahead

**Showed.** `subgroup_abort_splits_the_world`, by an independent check: DDP on one column of a mesh aborted and repeated an iteration, while the other column went on. The weights were wrong, with no error.

**Found by** an independent check.

**Cause.** Only a group's own ranks see its abort.

**Fix.** A group smaller than the world that carries a model's gradients, or fails in a backward pass, raises a plain `BraidError`. So do gradients that a
pipeline's schedule reduces layer by layer.

**Cost.** Such a job ends at an outage longer than its timeout, [unless it names its iterations](subgroup-retry-mixes-iterations.md).

**Test.** `a_subgroups_retry` in `position_ranks.py`; `pipelines_are_guarded` in `sharded_retry_ranks.py`.
