# A check of dealt sums, sharding across sites and the client's shortcuts

A reader who wrote none of these tried to get a wrong model from them, on real processes and CPUs, against Gloo or exact arithmetic.
**No wrong answer and no hang was found.** Five programs that ran on b3971682 failed, all with an error, and a host was never given its groups back.
The scripts are `python/tests/test_x_*.py` in fd5ba7e2.

## Found

| What | Cause | Now |
| --- | --- | --- |
| A model sharded across sites, made under `inference_mode()`, raised in its first pass | Early gathers read its version counters, and it has none | Fixed |
| A forward pass raised at all ranks, a `foreach` optimizer stepped, and the next pass lost the job | It took over the last one's early gathers | Fixed: the root's next call drops them. A method of `register_fsdp_forward_method()` does not |
| One rank ran a pass under `no_grad()` and another did not, and the job was lost | Each mode had its own plan | Fixed: they share one. A model whose path differs by mode now sends for some wrong layers at each switch, which was not timed |
| A host that had recovered had no group 395 steps later | The dealer ignored steps of under 0.1 s on the links, and the move had made them so | Fixed: such a step counts while groups are away, if it has half the work of the one that moved them. The host had its group again in 6 s |
| One rank alone writes to its shard amid a pass, and the job is lost | Only it sends again. To agree would cost the journey that was saved | Left, and now in the changelog. `BRAID_PREFETCH=0` is the way out |
| `broadcast_object_list()` at one rank meets two plain broadcasts at another, and the job is lost | Only the first shares a step | Left, and now in the changelog |

## Held

Groups move rarely, so most runs used a build whose dealer moves each group in each step with a chance of a half. Ranks carried from none to four shards.

| Area | Tried |
| --- | --- |
| Dealt, at random | 160 drawn runs of up to six calls, on sites of 4+2 and 3+1+2 ranks: six dtypes, sizes around the threshold, async sums that feed each other, explicit steps, a subgroup, both ways of adding in a site, and a large site's grid. Objects, small and large all-to-alls and reduce-scatters came between. 60 of them ran while hosts were paused and relays killed |
| | DDP: `no_sync()`, `join()`, unused parameters, both together, static graphs, bucket views, bf16, the fp16 hook, `ZeroRedundancyOptimizer`, two models. HSDP with and without `hsdp()`. The int8 codec. Aborts at four places put every tensor back |
| Dealt, with a slow host | Graceful restarts of that host, and of the dealer and a far host at once, also while two groups' steps always overlapped. Killed relays. A killed agent failed every rank |
| FSDP2 | EMA, nested and adversarial pairs of models; two forward passes, retained graphs, `autograd.grad` outside and inside a pass; accumulation with clipping in an explicit step; manual finalization; grouped, shared, rootless and directly called layers; checkpoints; `Shard(1)`; experts, tensor and pipeline parallelism; `reshard_after_forward=2`; DDP inside; `torch.compile`; loads. Four restarts of agents changed no bit |
| The rest | Objects in and behind callbacks, and in and between passes. 100 MB of sends before a barrier, received in reverse, and 90 MB each way. A large sum, 140 small ones and the large one again |

Not tried: GPUs, where pinned pages are given back and streams matter; a restart while sends are held back; unequal sites under FSDP2, beyond `test_zero.py`.

## A second reading of three changes to fault tests

| Commit | Was the old test wrong? | As strict? |
| --- | --- | --- |
| c33ba932 | Yes. Its patience equalled its limit for a hang. It took 127 s on b3971682 too, so no new slowness is hidden, and takes 27 s now | Yes |
| 0f30b690 | It only adds cases, and turns an expected failure into a demand | Stricter. One case is exchanged: DDP's kept `zip` now leaves by an exception, and only FSDP's by `close(keep_own=True)` |
| c8fa0eb3 | **No.** It held bfd7c2bb's promise, a loss after 30 s of silence. That promise was changed on purpose, and the changelog says so. The new one is better: a pause no longer loses a job | For the new promise, yes: the limits are the same, and a cut or a pause must now be survived. But nothing bounds the wait for a holder whose death no relay saw, and the news of a death is put in by the test, not by a relay |
