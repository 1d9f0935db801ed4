# Sharding across sites

**Decision.** FSDP2 on a mesh that spans sites sends for its layers early, takes its reduce-scatters into the background, and commits once for each pass.
The forward pass's step commits before that pass returns. The code is `python/braid/torch/_models/_across.py`.

## The problem

For 12 layers and 29 MB on six of Larkspur's sites, ZeRO-2 took 9.7 s against DDP's 2.75, for the same bytes. FSDP2 counts on NCCL's calls returning at once, and on Braid, as on Gloo,
a blocking call holds the CPU. So each all-gather was a step by itself. The backward pass was one step already, but waited for each reduce-scatter with the links idle. Explicit prefetching changed nothing, since it blocks too.

The limit is DDP's time for ZeRO-2, and 1.5 times that for ZeRO-3, which gathers twice. To both add one journey and one commit, since the forward pass must end before the backward begins.

## What each change gains

`make bench-zero`: four sites, 50 Mbit/s, 150 ms, 29 MB. Seconds, three iterations each, taking turns with DDP. Three shared cores of a machine whose load was about 100. The old and the new code were run one after the other.

| | DDP | ZeRO-2 | ZeRO-3 |
| --- | --- | --- | --- |
| before | 2.76, 2.63, 2.64 | 9.02, 9.36, 9.00 | 12.63, 13.27, 12.43 |
| one step a pass, and reduce-scatters in the background (`BRAID_PREFETCH=0`) | 2.57, 2.73, 2.70 | 5.04, 5.13, 5.28 | 8.62, 8.51, 8.69 |
| and early gathers | 2.76, 2.67, 2.66 | 3.22, 3.01, 2.99 | 4.18, 4.12, 4.30 |
| 50 kB (`--width 32`), before | 0.29 | 4.44 to 4.57 | 5.38 to 5.69 |
| 50 kB, after | 0.29 | 0.67 to 0.81 | 0.75 to 0.99 |
| 336 MB, more than the window, on three sites of two ranks at 300 Mbit/s; the cores bind | 11.75, 8.75, 10.19 | 9.89, 9.14, 8.62 | 15.37, 13.50, 11.39 |

The two changes of the second row were not timed apart. A model that is all latency stays at 2.4 times DDP: it has two steps in a row.
On the six sites, one iteration each in three runs, ZeRO-2 took 3.29, 6.04 and 4.15 s beside DDP's 2.98, 4.09 and 3.98, and ZeRO-3 4.66, 6.66 and 5.65. Six ranks and the lab on those cores are too noisy for more.

A pass first had no plan until one had been seen. On the six sites the second iteration was then slow too: 4.25, 4.30 and 4.81 s, where later ones took 3.5. Its forward pass took 2.17 s against 1.70, probably because the links
had carried only a trickle. The first plan is now the order of the modules.

## Where the forward pass's step ends

7f88d948 has all three, by a variable. Medians, for ZeRO-2:

| | 29 MB | 50 kB |
| --- | --- | --- |
| commit before the pass returns (chosen) | 3.20 | 0.71 |
| seal, and do not wait | 3.22 | 0.58 |
| leave it open for the backward pass, as DDP's calls are | 2.98 | 0.51 |

The last saves one commit. But the outputs would be provisional, and a script that updates weights from forward passes alone, or only evaluates, would never see a commit. Shared memory would also hold both passes at once.

## Why it is safe

- **An early gather is kept outside FSDP2,** in a buffer of Braid's, until FSDP2 asks for it. FSDP2's own `unshard(async_op=True)` was the obvious way. But it leaves the result in the layer, and after an evaluation that skips the layer, a later pass would use old weights.
- **When FSDP2 asks, its input is compared with what was sent,** bit for bit. My guess was that version counters would do. On a DTensor neither `.data.mul_()` nor `_foreach_mul_()` moves one.
  A changed version, which all ranks see, sends again. Changed bits alone lose the job, since only some ranks may see them, and to agree would cost the journey that was saved.
  MoCo updates its teacher just so, amid the forward pass. So a change to or from `no_grad()` drops what was sent early.
- **Each call names its layer** in the step's label, so ranks that take different paths commit nothing. Gloo would mix their layers.
- **FSDP2 still packs, divides beforehand, casts and shapes the gradients.** Braid notes its reduce-scatter, and later writes the true values into the tensors that FSDP2 made. `_steps/_sums.py` adds them, as for `hsdp()`.
- **Hooks run after the commit.** Refusing them, as `hsdp()` does, would have broken optimizers inside `backward()`, which worked here, though on provisional sums.
- **Both windows count bytes.** Compute outruns the links, so with none a rank would hold the whole model's gradient, which is what it was sharded to avoid.

## Not built

ZeRO-3's second gather could be served from the first's results, which a site's ranks already hold between them in shared memory. It needs a third channel inside the site, since the receiver takes results in order.
FSDP2's `reshard_after_forward=n`, with the ranks of a site, does the same with the devices' memory. It gave Gloo's model in a trial, and was not timed.

## Unequal sites

Only equal sites sent each part to one site. 12 MB a rank, on 2+2+2 ranks and on 3+2+2, one run of each (the median of three calls):

| | equal | unequal, before | unequal, after |
| --- | --- | --- | --- |
| all-to-all | 1.44 | 4.50 | 1.76 |
| reduce-scatter | 0.89 | 1.33 | 1.01 |

The busiest link has 1.29 times the bytes. To pad each rank's block, as equal sites do, would by count have made that 1.93. So a site's ranks first gather what they send, and cut it evenly among the shards.
A site's parts for itself stay out, or the largest site would set the size of every block.

## JAX

`job.all_reduce` spreads each array over all the site's devices, reduces each process's rows, and shards the result as the input was (`python/braid/_jax.py`).
To reduce each process's own shards is shorter, but a replicated array would cross once for each process, and its copies, added in different orders, would part.

A plain `io_callback` on a sharded array runs at one process only, so the others never came to the step. Inside `jit` the call is a `shard_map` of ordered callbacks, whose devices meet in each process.
After one has failed, JAX fails every later ordered callback, so a retry needs the call outside `jit`.

Three sites of two processes with two CPU devices each; seconds, three calls each:

| | NumPy, the same bytes | sharded | inside `jit` |
| --- | --- | --- | --- |
| one array of 4 kB | 0.21 to 0.25 | 0.22 to 0.24 | 0.22 |
| 100 of 4 kB | 0.32 to 0.62 | 0.50 to 0.89 | 0.38 to 0.44 |
| 12 of 2.4 MB | 2.22 to 2.25 | 2.20 to 2.24 | 2.23 to 2.27 |
