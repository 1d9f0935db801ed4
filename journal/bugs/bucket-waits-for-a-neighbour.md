# A bucket waited for a neighbour that was in another group's call

**Found by** an independent check of the client.

**Showed.** With the site's own backend, DDP with unused parameters hung if its pass made a blocking call on another group.

**Cause.** Such a bucket waits for the site's other ranks, and ranks that leave different parameters unused fill it at different points.

**Fix.** Those buckets go through Braid's threads if the rank has another group.

**Cost.** Such models lose NCCL's speed within a site.

**Test.** `test_a_bucket_does_not_wait_for_a_neighbour_that_uses_other_parameters`.
