# The error for a DTensor gave advice that summed different shards

**Showed.** A call on a DTensor raised "call to_local()". A script that did so, and called `all_reduce` on the world, added the first shard to the second, with no error if they had one size.

**Found by** an independent check.

**Fix.** The advice is `full_tensor()`, and `distribute_tensor()` to copy the result back. That is right for any placement and any group.

**Weighed, and not built.** To take the DTensor. A sum on the world could then count each site once or each rank once, and nothing says which the script means.

**Test.** `python/tests/test_dtensors.py` follows the advice as written, with uneven shards.
