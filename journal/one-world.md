# One way to train: each site's launch joins one world

`init_process_group("braid")` under each site's own `torchrun` returns a group whose rank and size are those of all the sites together. The launches
meet over Braid, so no store spans sites. Only an elastic job keeps a world for each site, and `Elastic` then does all the wiring. `ddp_hook` and
`hsdp(model, sync)` are gone.

## The problem

There were two ways in. The README showed one world with a backend, which needs a store that every rank can reach. The guide, Slurm and Helm all launched a
world for each site, for `join`, `Sync` and a hook. A user who took the script from one and the launch from the other got sites that each trained alone, and exited 0.
The hook form had traps of its own: `dist.get_rank()` repeats at every site, so a sampler gives all of them the same data, and DDP knows nothing of other sites' buffers or unused layers.

## The options

Only the last was built.

- **Refuse a world of one site.** It closes the trap, and leaves two ways.
- **Teach only the hook form.** Every trainer that makes its own DDP (Hugging Face, Lightning, torchtitan) would need an adapter.
- **A `braid://` rendezvous, or a plugin for `torchrun`.** Both are public interfaces, but each is an argument that can be forgotten, and the sites then train alone as before.
- **A store carried over Braid's streams.** I began with this in mind, and found that nothing needs it. Once every rank has every rank's card, a subgroup's members, name and
  addresses can be worked out locally, and only groups within a site need a store.
- **Let the backend return a larger group than it was asked for.** PyTorch takes the world's rank and size from the group that comes back, in 2.11 and in 2.15.

The price is that `RANK` read before `init_process_group` is the site's. It is rewritten afterwards, for trainers that read it then. A group of Gloo's that spans
sites cannot form, which no open port would have allowed anyway.

**Elastic jobs stay a world for each site.** DDP's constructor and `init_device_mesh` call every rank, which a returning site cannot do while the others train. Answering those
calls locally would make the same `all_reduce` mean the site on one line and the world on the next. `test_guide.py` runs the README's script and the elastic diff of it through the
guide's commands; both end at a test loss of 0.110680.

## An outage is a delay

A 45 s outage killed a DDP script that Gloo carried through. I meant to retry aborted steps inside the client. But the abort came from one rule, `Patience`, which ended a step after 30 s of silence
whatever the group's timeout; without it the transport already holds the inputs and sends them again. So a fixed job in Python now has no patience limit, and the caller's timeout alone ends a step.
A retry would also have had to hide provisional results that some ranks had seen. The aborts that remain (a death, a mismatch, a failed check of a sum) are ones that a user should hear of.
One thing is slower: a host that dies without a word is named at the timeout, not after 30 s, unless it restarts first.

## What Gloo could do and Braid could not

| case | cause | fix |
| --- | --- | --- |
| `torch.compile(DDP(model))` | DDP's C++ calls our Python, and Dynamo traced it | the group's methods are marked to be skipped |
| `dcp.async_save` beside HSDP | the gradients share the world's steps with the saving thread | other threads get a job of their own, at their first call |
| tensor parallelism in some units | a plain unit's mesh is one slice of the whole | teams come from each unit's replicas |

For the second I first gave the gradients the separate job, as on Gloo. But `begin(); backward(); abort()` would then have aborted an empty step while the gradients committed.

## Small calls

`make bench-small`: three sites 100 ms apart, one rank at each, on a busy machine.

| seconds | before | after | Gloo |
| --- | --- | --- | --- |
| a scalar | 0.27 | 0.16 | 0.25 |
| a barrier | 0.26 | 0.10 | 0.20 |
| ten asynchronous scalars | 2.66 | 0.34 | 1.27 |
| an iteration with BatchNorm, a logged loss and a barrier | 1.12 | 0.48 | 0.97 |

- A commit is a barrier, so a lone barrier sends nothing else.
- DDP's two broadcasts of buffers leave their step open for the gradients. Not in the pass that reorders the buckets: DDP acts on that broadcast at once, and an abort could leave ranks with different layouts.
- Ranks cannot know which calls are outstanding at the others. Putting in all that one has queued, and falling back after a mismatch, would save one more step, but makes aborts a normal event.
  So each lone reduction carries the least number of calls that any rank has queued, and so many share the next step. Ten calls take two steps. [They now take one](queued-calls.md).
- An operation of up to 1 KiB takes a star round the leader, which every member knows without being told. That saves one delay: the iteration took 0.62 s without it.
- In such an all-reduce every member is the root of its own star, so no result travels. That saves a delay for the gradients and one for the loss: the iteration took 0.568 s without it, which is eleven delays.
  No link carries more than the leader's did. All add in the same order, and the commit compares their results. An average with unequal weights keeps the one star, since a weighted term is rounded only
  where it travels; without that exception the simulator's seeds fail at once. Gathering the terms and adding them in Python would have left the sum unchecked.

Completing a call before its commit would save more, and would break the promise that a complete call has committed.

## Beside Go

`versus_go.py --scale 150 --rank-cores 2 --steps 8 --start-at 70 --iterations 0 --backends braid` at 9a40725, on seven cores: Go waits 3.05 s, DDP 3.04 (1.00 x) and HSDP 3.09 (1.01 x).
That scale says nothing of the work inside a site, which missed the limit [at 1/10](hsdp.md). At 1/50, with three cores for the lab, Go's own steps took 4 to 12 s, so no ratio was taken.

At 7b0b2da and `--scale 40 --rank-cores 4`, on twelve cores, Go waits 3.34 s, DDP 3.10 (0.93 x) and HSDP 3.04 (0.91 x). Go's own steps ran from 2.4 to 4.7 s over floors of about 2, so that is a rough figure.
It is about the most that those cores carry: the lab took 28 CPU-seconds for each step. **1/10 was not run again, and its last figures, 1.35 x and 1.19 x, miss the limit.** Nearly half of a rank's time there is Gloo's TCP.
The only copies left that are ours to drop are the undo's and the gather's, and both are parts of the 0.34 s that our two threads take.

## Memory

No GPU could be had, so **neither the pinned memory nor the GPU's was measured**; `make bench-gpu` does that. On a CPU, `test_memory` holds the segments that a GPU would pin to 3 G,
and four loader workers took 0.20 s and 0.06 GB after a call of 1 GB. Nothing was pinned there, and pinning was half the cause.

- The backend kept the last results for a `fetch` that it never makes, and now does not. The undo's copy is no longer pinned, and is mapped as shared, which `fork()` leaves alone.
- Segments grow by an eighth, in whole multiples of the call that asked, where they doubled.
- DDP's first pass has one bucket for the whole gradient, and the work inside a site took several copies of it. Tensors now travel in parts of 32 MiB.
- HSDP reduces a new gradient where it lies. An abort zeroes it, so it needs no copy at all.
