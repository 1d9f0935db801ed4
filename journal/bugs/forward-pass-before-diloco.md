# The forward pass that the manual asks for stopped every DiLoCo site

**Found by** an independent check of the clients.

**Showed.** A DDP model with BatchNorm or observers ran one pass before `DiLoCo` was made, at sites of two ranks. All raised `DivergedError`.

**Cause.** Each rank put its own buffers into the job's state, which must be the same at ranks that hold the same part. DDP makes buffers alike only before a pass.

**Fix.** The common buffers start as those of the first such rank, as they are after every sync.

**Cost.** One broadcast within the site for each buffer, once.

**Test.** `test_diloco_takes_ranks_whose_buffers_a_forward_pass_has_made_different`.
