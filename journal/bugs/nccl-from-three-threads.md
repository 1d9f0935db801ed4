# Three threads launched NCCL, in orders that differed between ranks

**Showed.** `allocator_deadlock`, on one H200 with PyTorch 2.11. With Braid's threads on NCCL all six ranks hung, while the same ranks ended on plain NCCL. It was run once each way.

**Found by** the independent checks before this round, on reading.

**Cause.** Braid's sender and receiver each had a communicator beside the caller's. When memory is short, PyTorch's allocator waits for all launched kernels while it keeps other threads from launching. Two ranks could then each wait for a kernel
that the other has yet to launch.

**Fix.** Braid's threads use Gloo, so only the caller launches NCCL, and the reproduction ends. Launching theirs from the caller's thread would not do: a result is gathered when it has come, and ranks may wait for it at different points.
A setting that brought NCCL back was removed, once it had been seen to hang.

**Cost.** Ranks of a site that hold the same gradient now add it on CPUs, and move it twice over TCP: a shard each under HSDP, and all of it under DDP. A site of one row pays nothing.
Two sites of two ranks reduced 268 MB in 0.62 s against 0.49 (medians of five). They shared one GPU, so NCCL went over sockets; against NVLink the loss will be larger.

Gradients have since gone back to NCCL, [launched by the caller](../inside-a-site.md).

**Test.** `only_the_caller_launches_nccl` in `place_ranks.py`, with Gloo standing in.
