# Three threads launched NCCL, in orders that differed between ranks

**Showed.** It is suspected, and `allocator_deadlock` needs a GPU. On CPUs, with two rows of a mesh at a site, its ranks made the three threads' calls in different orders in 50 of 50 passes.

**Cause.** Braid's sender and receiver each had a communicator beside the caller's. When memory is short, PyTorch's allocator waits for all launched kernels while it keeps other threads from launching. Two ranks could then each wait for a kernel
that the other has yet to launch.

**Fix.** Braid's threads use Gloo, so only the caller launches NCCL. Launching theirs from the caller's thread would not do: a result is gathered when it has come, and ranks may wait for it at different points.

**Cost.** Not measured. Ranks of a site that hold the same gradient now add it on CPUs, and move it twice over TCP: a shard each under HSDP, and all of it under DDP. A site of one row pays nothing.
`BRAID_SITE_BACKEND=nccl` brings back the speed and the risk.

**Test.** `only_the_caller_launches_nccl` in `place_ranks.py`, with Gloo standing in.
