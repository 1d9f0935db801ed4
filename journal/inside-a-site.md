# The work inside a site

**Decision.** A site's ranks check each other's calls, and make small ones, along a tree once there are more than eight of them. Large ones then go through a grid.
A gradient can be reduced and gathered on the site's own backend, launched by the caller, and only after the site has agreed on the launch.
That is the default on GPUs. On CPUs Braid's threads stay, as they are twice as fast as Gloo's own collectives.

## The problem

At 512 ranks a site and 3 GB, the wide area needs 2.5 s, and 5.9 MB from each rank. But [Braid's threads may not launch NCCL](bugs/nccl-from-three-threads.md), so a GPU's gradient went through the CPU:
down once to be added, down again for the undo, and up as the result. Every call also began and ended with an all-to-all of the whole site, on two full meshes of sockets.
3 GB took 5.2 s inside a site of two ranks, and 6.2 s on eight.

## Who launches, and when

| Option | Outcome |
| --- | --- |
| Launch at the call, and check the site's calls once a step | The first plan. Not built: a rank that a signal stops would be some launches behind, and nothing takes a launch back. `iteration(n)` would no longer work under DDP, and ranks that differ would hang, where now they abort |
| **Agree first, and then owe the launch** | Chosen. The call waits for the exchange that the senders made anyway. A rank that is signalled pays its launches in its next wait, `iteration()`'s included |
| The same, with each launch one call behind its agreement | Not built. It would hide the wait, and hold each bucket back for as long |
| Gather everything after the commit | It needs no undo, so a blocking call does that. A pass cannot: its results are provisional between `begin()` and `commit()`, and 0.24 s of gathers at 100 Gbit/s would overlap nothing |

Each rank's offer to launch travels with its signature. If any neighbour makes the same call in another way, as asynchronously, Braid's threads take it. So mixing the two costs time and nothing else.
Only calls that every rank waits for at one point are offered. A DDP bucket is known by its stack, which has nothing on it but PyTorch's reducer and plain hooks, so no script holds its future.

Three things that the first version got wrong, each found by the test or while writing it:

- A pass waited for its last result before it had asked for the gathers.
- The parts of a transposed tensor seemed to feed each other, so the sender waited for a result that comes only with the commit.
- A rank that polled a future of its own completed the buckets' before it, and so would have gathered alone.

NCCL adds 16 bits in 16 bits, so those are widened. An average was at first scaled by a power of two, which kept it finite and cost the last bits below 1e-35. Now [what overflows is added again](bugs/sum-overflows-in-a-site.md).
Widening it to float64 would lose none, at twice the bytes on the commonest path.

`test_native.py` has Gloo in NCCL's place. It requires the same launches at each of a site's ranks, and none on Braid's threads, under aborts, doubts, delays, polling and a signal at every ninth line.
It also counts a pass's bytes to and from shared memory, which are twice the shard, with no copy for the undo. The drawn programs and loops passed with the switch on too.

## The tree

Gloo connects every pair when a group is made, unless it is told to wait for their first message. With that, one group serves both the tree and the large calls that need every pair.
A tree alone would tell only a dead rank's neighbours, so each message ends with a byte that passes the news on.

**A wrong guess.** Gloo looks a peer's address up at first use, on Braid's thread, where it could queue behind one of the caller's waits in the store. So each group had a clone of the store.
The sockets then still grew by two for each rank, at the rank that holds the store: 56, 88 and 152 descriptors at 16, 32 and 64 ranks. Each rank now keeps its own copy of the addresses.

## The grid

A call of over 32 KiB that Braid's threads take used to reach every rank. That is every call on CPUs, and every elastic job's.

| Option | Peers of 512 | Outcome |
| --- | --- | --- |
| A ring | 2 | Not built: 511 messages in turn |
| The tree | 5 | Not built: a parent takes in four whole tensors, at each of five levels in turn |
| **A round for each factor of the size, of at most eight** | 21 | Chosen. The first is among neighbours, so with eight ranks a host only an eighth of the bytes leave it |

| 8 MB summed and gathered; processes on four busy cores, three runs in turn | 16 ranks | 32 | 64 |
| --- | --- | --- | --- |
| sockets of one channel: before, after | 16, 10 | 32, 11 | 64, 16 |
| writes | 114, 96 | 216, 120 | 408, 144 |
| a rank's CPU ms, before | 14 to 16 | 17 to 20 | 25 to 31 |
| after | 22 to 23 | 23 to 24 | 25 to 27 |
| after, with new memory for each call's copy | 21 to 32 | 24 to 39 | 27 to 36 |

So messages grow as the logarithm, and the limit, that they not grow, is **missed**. On one machine the grid costs more CPU below 64 ranks: it copies the shares into its own order, and ends with a trip along the tree,
without which a rank that had not talked to a dead one would take garbage for a sum. What it saves between hosts was not measured.

## On a GPU

One H200 with PyTorch 2.11 and NCCL 2.28, shared by up to six ranks, which NCCL joined by sockets. Each ran once, on 097e4b69.

| | Braid's threads | The caller's launches |
| --- | --- | --- |
| `test_cuda.py`: streams, DDP and HSDP, 90 drawn programs, 12 drawn loops | pass, and 12 elastic loops | pass, and the cases of `test_native.py` |
| [the allocator's deadlock](bugs/nccl-from-three-threads.md) | ends | ends |
| `memory.py`, two ranks a site, for a gradient G of 1 GB: pinned; of the GPU. The limits are 3 G and 0.5 G | 1.23 G; 0.00 G | 1.23 G; **0.60 G** |

With one rank a site, where the two are the same, it pins 2.50 G and takes 0.03 G. There 1 GB takes 0.59 of a CPU tensor's time at one site, and 0.92 at two (`gpu.py`, means of three; the limit is 1.1).

**The limit on memory is missed,** so `make bench-gpu` fails. A rank's shard of the results, G/n, stays on the GPU until the pass ends, and so by arithmetic only a team of two is over.
97c49829 leaves the results in shared memory until they are gathered. It passed with Gloo, and was taken out again only because no GPU could be had for a second run.

Two faults were found by reading, after that run. **Their fixes have not run on a GPU.** A site's sum was dropped while Braid's stream might still be reading it, and the caller's stream could then reuse its memory; Braid now waits for its stream first.
And a launch from a new thread ended by choosing the first GPU, which on a host of several would take memory there.
Nor have the later tests of `test_cuda.py`: of that memory, of failing loops, of a death before a launch, and of models beside NCCL's. The last three passed with Gloo in NCCL's place, less SyncBatchNorm and the scaler.

## Figures

All are of CPUs, on an idle machine of 32 cores, by the scripts in `python/benchmarks`.

**3 GB in one site** (`in_site.py`; one timed run each, after one to warm up). The limit is 1.15 times the backend's own two calls.

| Ranks | Gloo's own | Braid's threads | The caller's launches, on Gloo |
| --- | --- | --- | --- |
| 2 | 9.6 s | 5.4 s, 0.56 x | 10.2 s, 1.06 x |
| 8 | 15.7 s | 8.3 s, 0.52 x | 20.0 s, **1.27 x** |

Gloo's figure is for the whole tensor at once. In parts of 32 MiB it took 10.8 and 17.5 s. Braid's were taken with parts of 8 MiB, and are no better than the 5.2 and 6.2 s at the start.
Before any change, 1 GB on eight ranks took 0.48 x. So the threads met this limit already, and smaller parts may have cost a large call a tenth or more. A tensor of over 64 MiB therefore has its parts of 32 MiB again, which has not been timed anew.

**A small call** (`fanout.py`), at the busiest rank:

| Ranks | 2 | 4 | 8 | 16 | 32 | 64 |
| --- | --- | --- | --- | --- | --- | --- |
| descriptors for a group | 16 | 20 | 28 | 22 | 24 | 24 |
| writes a call | 12 | 36 | 85 | 48 | 60 | 60 |
| CPU ms a call | 3.8 | 5.6 | 7.6 | 7.4 | 8.2 | 8.4 |

Up to eight ranks it is the old mesh, with 12 writes and 2 descriptors for each peer.

**A real model** (`real_model.py`): 86 MB, six sites of eight ranks, links of 80 Mbit/s and 150 ms. Go takes 3.42 to 3.50 s, and the limit is 1.1 times that.

| | Before | After |
| --- | --- | --- |
| DDP, three runs in turn | 4.25, 4.10, 4.17 s: 1.22 x | 3.94, 3.95, 3.94 s: **1.13 to 1.15 x** |
| HSDP, one run, on different commits | 3.75 s: 1.08 x | 3.78 s: **1.08 to 1.105 x** |

DDP misses. Its gain is of two changes, which were not timed apart: its buckets have no copy for the undo, and travel in parts of 8 MiB. Parts of 4 MiB gave the same.
The time includes the pass's own arithmetic, with 48 ranks and their relays on 32 cores.

A trace at that size shows that all the loss is at the start. These are means of three passes, taken in turn in one world, beside 3.53 s for Go.

| | Seconds | The slowest rank's first calls, at |
| --- | --- | --- |
| a shard through the agent, with no work in the site | 3.56 | |
| one `all_reduce`, with no pass | 3.75 | |
| DDP | 3.94 | 0.20 s, of 2.4 MB; 0.40 s, of 28 MB |
| DDP, with no word that a step is coming, whose probe we had suspected | 3.95 | |
| DDP, with no [checksum of the weights](bugs/write-through-data-in-a-try.md), and parts of 3 MiB | 3.86 | |
| DDP, with buckets of 1, 2, 4, 8, 16 and 25 MiB | 3.85 | 0.20, 0.23, 0.29 |
| HSDP | 3.91, from 3.73 to 4.14 | 0.30, 0.42 |

We had blamed the last gather, which takes 0.02 s. The checksum is four fifths of a rank's CPU before DDP's first bucket. One that was three times as fast missed some writes, and was undone.
Reading each weight only as its gradient comes, or each rank only a part, would also miss some. Reading them in the forward pass would only move the cost to where this benchmark does not look.
Braid could choose DDP's buckets, but PowerSGD's saved state is by bucket, so that is left to the script.

What stayed is less work for each tensor in that checksum, which had detached every DTensor. Five passes each, before and after in turn in one world, on f15601cd, beside 3.46 s for Go (3.40 to 3.52):

| | Before | After |
| --- | --- | --- |
| HSDP | 3.78 s (3.69 to 3.88): 1.09 x | 3.69 s (3.65 to 3.78): **1.07 x** |
| DDP | 3.88 s (3.80 to 4.02) | 3.88 s (3.80 to 3.98): **1.12 x, missed** |
| DDP with `bucket_cap_mb_list=[1, 2, 4, 8, 16, 25]` | | 3.76 s (3.69 to 3.93): 1.09 x |

## At 512 ranks a site

This is a projection for 3 GB on GPUs. DDP has 115 buckets, and HSDP 30 units over 8 shards.

| Each step, at one rank | Before, DDP | DDP | HSDP | From |
| --- | --- | --- | --- | --- |
| bytes to and from its GPU | 9 GB | 12 MB | 12 MB | twice the shard, counted on CPUs |
| sockets of Braid's own | 1,022 | at most 10 | at most 10 | flat from 32 to 64 ranks |
| messages of Braid's own | 235,000 | at most 1,200 | at most 350 | two exchanges a call, of five each |
| CPU for its calls | about 20 s | about 1 s | about 0.3 s | 8.4 ms a call, which also paid for two more trips along the tree |
| the caller's waits for agreement | none | about 0.6 s | about 0.15 s | 22 ms for four trips at 64 ranks on 32 cores; 512 have two more levels, but cores of their own |
| its host's traffic, each way | 47 GB | 5.9 GB | 0.75 GB | a ring's, which is 0.5 s and 0.06 s at 100 Gbit/s |

All but the first bucket's reduce-scatter, and the last gathers, can overlap the 2.5 s between sites, if the pass ends before that does. If the pass is the longer, its gathers are all exposed, 0.24 s,
and the waits for agreement may stall the GPU. Launching one call behind would be the cure.

Elastic jobs and a script's own asynchronous calls stay on Braid's threads. There the grid leaves a rank about 50 sockets and, under DDP, 7,000 messages. Its host sends 5.9 GB and not 47.
But it still copies its whole gradient to and from the GPU, and takes about 8 s of CPU for 3 GB, at the 2.8 s a GB of sixteen ranks. Sharded over eight, that is 1 s.

**Not measured:** more than one GPU, and so NCCL over NVLink or RDMA; more than 64 ranks, or six on a GPU; more than one machine; stragglers, which every agreement waits for;
NCCL's memory and its time to connect; the weights' checksum on a GPU; and what the agent makes of 115 shards of 50 kB from each of 512 ranks.
