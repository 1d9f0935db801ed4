# FSDP2 inside a site, Braid between sites

`braid.torch.hsdp(model)` turns FSDP2's own all-reduce into a no-op, takes each layer's gradient from it afterwards, and reduces
that in the background. All the ranks of the mesh share one job, so a backward pass is one step with one commit. It is an explicit
line because the backend alone cannot do either safely. CUDA tensors are staged on Braid's own streams, and waiting blocks the CPU.

## The problem

FSDP2 calls a blocking `all_reduce` for each layer, and at once divides, casts and accumulates the result. Over the world that is a
round trip for each layer, with nothing computing meanwhile. There is a worse trap. `DeviceMesh` makes one replicate group for each
shard. If each is a job, shard 0 can abort while shard 1 commits. Shard 1's rank goes on to the next iteration, its all-gather
meets its neighbour's retry, and the model is quietly assembled from two iterations.

## The options

Only the last was built, so the others have reasons and no numbers.

- **Return from the all-reduce early, and write the result later.** It needs no adapter, and is right for float32 without
  accumulation. With a cast or an earlier gradient, FSDP2 reads the buffer at once and the answer is wrong.
- **Make the CUDA stream wait** on a value in shared memory. That is how NCCL overlaps, but it does nothing on a CPU, and a stream that
  waits for another continent stalls any call that synchronises the device.
- **Let every mesh group share the world's step.** With pipeline parallelism the last stage's pass would wait for the first stage's,
  which waits for it.
- **Average the accumulated `.grad`,** as DDP does. torchtitan sums instead of averaging, which would count the earlier gradient once for
  each site. And a gradient reduced in bfloat16 would travel as float32.
- **Take the layer's new gradient, and add its reduction to `.grad`.** The division and the cast are the same at every site, so they
  may come first. `.grad` is then the collective's output, and [the one undo](undo.md) restores it: a retry needs no `zero_grad()`.

The price is a wrapper round a private method, `post_backward`, and a few private fields. The same tests pass on 2.11 and 2.15.
Without the adapter the trap is shut from the other side: such a group's failure is not an `AbortedError`, so no retry loop catches it.

## GPUs

A call records an event in the caller's stream. The sender's stream waits for it, and copies up to eight pieces into pinned shared
memory; each is sent when its own event fires. Results go back piece by piece as they arrive. A result counts as written only when the
receiver's stream has drained, which makes it right on any stream with no `record_stream`. Before an undo the whole device is
synchronised, because the caller's `x /= n` may still be queued. The undo's copy is in pinned host memory, since the GPU's is dearer.

On one H200 with PyTorch 2.11, at 93255e4 (`python/benchmarks/gpu.py`, 1 GB, taking turns, four steps after two to warm up):

| | CPU tensor | CUDA tensor | |
| --- | --- | --- | --- |
| one site, so only the copies and the agent | 0.501 s | 0.464 s | 0.93 x |
| two sites, as fast as the machine goes | 2.285 s | 2.181 s | 0.95 x |

`python/tests/test_cuda.py` ran there too, with all ranks sharing the one GPU. Five of its six passed: the order of streams, the drawn programs
with Gloo and with NCCL in the site, and DDP and FSDP2 with NCCL. In the sixth, FSDP2 with Gloo in the site, a rank died of a segmentation fault.
I suspect the test's own `full_tensor()` over Gloo, and it now compares shards instead, but that has not run again, nor has the examples' `--gpu`. NCCL ran over sockets, never over NVLink.

## Against Go and Gloo

`make bench-torch`, on larkspur.json's links at 08e5e9e, with 24 ranks under real DDP or FSDP2. *Waiting* is a whole backward pass that computes nothing, begun at the
same moment of the traces as Go's step, so it includes the work inside a site that Go does not have. An *iteration* has 1 s of forward and 2 s of backward compute. One run each, on an idle 32-core machine:

| seconds | Go | DDP | HSDP |
| --- | --- | --- | --- |
| waiting at 1/30, 8 steps | 2.32 | 2.45 (**1.06 x**) | 2.42 (**1.05 x**) |
| waiting at 1/10, 5 steps | 2.48 | 3.94 (**1.59 x**) | 3.93 (**1.59 x**) |
| iteration at 1/30, on Braid (2 of them) | | 3.8 | 4.8 |
| iteration at 1/30, on Gloo (2, on a busy machine) | | 156 | 143 |
| iteration at 1/10, on Braid (1) | | 5.5 | 6.7 |

**At 1/10 the limit of 1.15 x is missed.** Every rank then holds 300 MB, and all 24 reduce it within their sites over Gloo, on the cores that also run the relays and the
emulator. The likely cause is that CPU, as the links' time is the same at both scales; it was not profiled. Those passes also fell behind their moments, by up to 7 s.
The earlier benchmark gave each rank only its shard, and so had no such work. Gloo here is as PyTorch sets it up; [tuned by hand](peers.md), its all-reduce takes 15 s.

## The example

Twelve ranks at six sites, 40 iterations, ten relays killed and one step aborted: the same weights at every rank, and a loss within 4.8e-7
of one process's. The model is so small that most of each 0.9 s is waiting. Streaming DiLoCo on the same links, with 30 iterations (1.5 to 2.3 s) between a
fragment's sync and its use, waited under a millisecond in each of six syncs.
