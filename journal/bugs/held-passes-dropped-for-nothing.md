# Held gradients were dropped though nothing had cleared them

**Showed.** Seed 21120 of `test_interrupted_loops.py`: the same wrong model at every site, with no error. The script kept zeroed gradients (`set_to_none=False`),
held a pass back under HSDP, and repeated a lone call that had failed before the next pass, as the reference allows.

**Found by** drawn loops, at the 361st new seed.

**Cause.** [A failure marks each gradient](hsdp-counts-held-passes-twice.md), and a mark counted as cleared if its version had changed. But the gradients that FSDP2 makes
are views of one tensor, and share a version. Marking the second changed the first's. The earlier test's gradients had been made one by one.

**Fix.** The sign of a mark's zeros decides. A version counts only at a rank whose shards are all empty, and then only the DTensor's own.
So clipping or scaling a zeroed gradient no longer passes for `zero_grad()` either.

**Test.** `held_passes_are_kept_if_nothing_has_cleared_them` in `sharded_retry_ranks.py`.
