# Reclaimable memory counted as used

**Showed.** A job with 3 GiB of cached inodes at its control group's limit was refused a step of 256 MiB.

**Found by** an independent check that recreated public reports about similar systems.

**Cause.** Only cached pages counted as free.

**Fix.** Reclaimable slabs count too, and so does ZFS's cache.

**Test.** `python/tests/test_reclaimable_memory.py`, on imitated files.
