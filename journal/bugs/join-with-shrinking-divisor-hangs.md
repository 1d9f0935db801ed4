# `DDP.join(divide_by_initial_world_size=False)` hung

**Showed.** `join_with_shrinking_divisor_hangs`, in the first `backward()`.

**Found by** the independent checks before this round.

**Cause.** DDP's reducer keeps only the C++ half of a Work, whose wait nothing ends.

**Fix.** That one Work is kept until the next forward pass.

**Cost.** None.

**Test.** `join_with_a_shrinking_divisor` in `retry_ranks.py`, also with reentrant checkpoints.
