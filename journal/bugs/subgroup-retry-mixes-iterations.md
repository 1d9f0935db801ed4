# A retry after a subgroup's lone call had failed mixed iterations

**Showed.** Each iteration summed a gradient on the world, and then a metric on two of three sites. That call timed out once, and its ranks did the iteration again, as the reference allowed.
Every later sum mixed two iterations: 120, for 30 and 300. One site exited with 0.

**Found by** reading the client.

**Cause.** Only a group's own ranks hear of its abort. [The refusal](subgroup-abort-splits-the-world.md) covered only groups that carried a model.

**Fix.** Without [`iteration(n)`](../positions.md), any failure on a part of the world loses the job. With it, beginning again sends all ranks back, or loses the job if they have gone on.

**Test.** `a_subgroups_retry` in `position_ranks.py`.
