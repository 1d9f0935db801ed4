# Chunks that were queued without a controller ignored its plans

**Showed.** 1,200 streams that began just before the controller came back took 28 s in place of 11.

**Found by** an independent check of the core.

**Cause.** A chunk's mode was fixed when it was queued, and each stream queues two.

**Fix.** Within a second of a live plan, a stream hands its queued chunks to it too.

**Test.** `TestStreamsThatBeganWithoutAControllerFollowItsFirstPlan`.
