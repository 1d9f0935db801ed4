# FSDP2 inside a site, Braid between sites

`braid.torch.hsdp(model)` turns FSDP2's own all-reduce into a no-op, takes each layer's gradient from it afterwards, and reduces
that in the background. All the ranks of the mesh share one job, so a backward pass is one step with one commit. It is an explicit
line because the backend alone cannot do either safely. CUDA tensors are staged on Braid's own streams, and waiting blocks the CPU.

[one-world.md](one-world.md) has since changed how it is launched, and what is pinned.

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
I suspect the test's own `full_tensor()`: the gather that it uses is known to crash Gloo on CUDA tensors without Braid
([pytorch#152645](https://github.com/pytorch/pytorch/issues/152645)). The test now compares shards instead, but that has not run again, nor has the examples' `--gpu`. NCCL ran over sockets, never over NVLink.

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

Gloo here is as PyTorch sets it up; [tuned by hand](peers.md), its all-reduce takes 15 s.

### Where the time goes at 1/10

**At 1/10 the limit of 1.15 x is still missed, by less.** Every rank then holds 300 MB, and all 24 reduce it within their sites over Gloo, on the cores that also run the relays and the
emulator. These are one rank's CPU-seconds in a pass, at two sites of four ranks on a busy machine, in the last two of four passes:

| | DDP before | after | HSDP before | after |
| --- | --- | --- | --- | --- |
| Gloo's threads: TCP inside the site | 0.55 | 0.38 | 0.72 | 0.33 |
| the sender: adding, copying in, the undo's copy | 0.23 | 0.19 | 0.09 | 0.10 |
| the receiver: gathering, writing the outputs | 0.16 | 0.15 | 0.09 | 0.08 |
| the caller: mostly PyTorch's own copies | 0.12 | 0.12 | 0.38 | 0.42 |
| **the pass** | **1.07** | **0.83** | **1.28** | **0.93** |
| between passes: drawing and checking | 1.2 | 0.4 | 1.2 | 0.7 |

- A site's exchanges on the CPU landed in new memory each time, for 14,000 to 32,000 page faults a pass. Each thread now keeps its own, as large as its largest call, and there are about 3,000.
- A result was repeated once for each neighbour before it was sent. It is now sent from where it lies.
- FSDP2's reduce-scatter on Gloo is an all-reduce of a copy. On the CPU `hsdp()` puts the site's own in its place, with half the bytes.
- The benchmark's `allclose` cost more than the pass, and passes fell up to 7 s behind their moments, so they met another network. It checks the same bound in place, and none is late.

I had suspected the undo's copy. It is only a part of the sender's 0.2 s, and stays as it was. At 39f8abe, five steps, one run each on an otherwise idle 32-core virtual machine:

| seconds at 1/10 | Go | DDP | HSDP |
| --- | --- | --- | --- |
| waiting | 2.61 | 3.52 (**1.35 x**) | 3.10 (**1.19 x**) |
| waiting, with the ranks at `--nice 15` | | 3.10 (**1.19 x**) | 2.91 (**1.11 x**) |
| iteration (1) | | 4.7 | 5.4 |

Go's step keeps 10 to 17 cores busy, and a pass begins with about 27, so the ranks take cores from relays that would really have machines of their own. `--nice` tests that, and
recovers part of the gap. It is not the default, since it also puts the agents before their ranks. Two cautions: the machine's own host was busy during Go's run and the first of DDP (99 s
of waiting for a core, against 1 to 23 s in the others), and the lanes' rate control was replaced after 08e5e9e, so not all the change from 1.59 x is due to the list above.
Shared memory between a site's ranks would remove the TCP, but these ranks stand for separate hosts. With GPUs, NCCL does this work instead.

## The tests' own time

`make python` took 1,230 s of its tests' time on a busy machine, and 4,500 CPU-seconds. Half of that CPU was two tests of elastic training, whose small reference model ran on 32 threads that
spun waiting for each other. With one thread they take 76 and 141 CPU-seconds, not 1,072 and 1,116. Files now run side by side, one for every four cores, and in turn on fewer than eight. Three
at a time took 454 s on that machine, before the threads were changed. The longest file is `test_examples.py`, at 308 s.

## The example

Twelve ranks at six sites, 40 iterations, ten relays killed and one step aborted: the same weights at every rank, and a loss within 4.8e-7
of one process's. The model is so small that most of each 0.9 s is waiting. Streaming DiLoCo on the same links, with 30 iterations (1.5 to 2.3 s) between a
fragment's sync and its use, waited under a millisecond in each of six syncs.

## The run-once client on a GPU

On one H200 with PyTorch 2.11, 18 of the 20 cases of `test_cuda.py` passed on the client of 9915f0c4. They include the race on reused memory, `Elastic`'s snapshot and repeated sum, an overflow under a scaler, and a rank's death.
`test_penalties` crashed in Gloo in two of its three forms. By the stacks, PyTorch itself was gathering a gradient: that of a plain `sum()` has a stride of 0, and copying it for an uneven shard takes a collective.
The test now gives a GPU a dense gradient.

With that, on b3971682, all three forms of the test lost their job: "only some ranks have cleared their gradients". That was Braid's fault. It looked at the gradients in FSDP2's first hook, and a penalty may have added to them by then.
With offloading the penalty runs on the CPU's thread, so ranks differed by a race. A test on CPUs now gives ranks different orders, and failed in the same way. Braid now also looks as `backward()` begins.
That fix has not run on a GPU. In the run that found it, a fourth case failed whose name was lost, and a second run, cut short, passed the 13 others that ended.
