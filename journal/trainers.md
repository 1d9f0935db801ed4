# Other trainers: groups, stores and ranks that span launches

**The problem.** Each site launches by itself, and has a store of its own. Libraries take for granted one launch, one store and Gloo between any two ranks. An independent check
recreated public reports from similar systems, and five failed on the PyTorch client. Megatron-Core and torchtitan's asynchronous checkpoints could not start at all.

## Groups of other backends

| Option | Result |
| --- | --- |
| Refuse at once | Megatron-Core then needs `create_gloo_process_groups=False`, and torchtitan has no such setting |
| Forward Gloo's sockets | Not built: a connection for each pair of ranks, with no steps, and no reduction inside a site |
| **Make the group Braid's** | A few lines, in a function that was patched already. Chosen, for every backend but `fake` |

A single launch that spans sites keeps real Gloo, which worked there before.

The store is the same kind of fault. Giving `get_group_store()` the site's store passes a test that only sets a key, but a `get` at another site waits in silence, and `add` counts one site.
So the group's first rank holds a `HashStore`, and the others ask it over the mailbox that `send` uses. PyTorch's own table still has the launch's store:
otherwise every Gloo and NCCL group inside a site would meet across the links. The price is that the store goes with the first rank, where torchrun's outlives it. A barrier in the store, as a script's last act, failed so; that rank now stays until 3 s after its last answer.

DCP's saving processes call `init_process_group("gloo")` on rank 0's address. Carrying that means replacing the child's start-up, so it is refused, and the error names the two ways that work.

## Where the sites meet

torchrun's c10d rendezvous gives rank 0 to the address that sorts first as text. We first designed a search, in which an agent asks every host of the other sites for the run's name.
It was dropped before it was built: two runs on separate hosts may have the same name, and the search would join one's east to the other's west.
The sites now meet on each launch's lowest host, which torchrun does not choose. `Elastic` still needs its hosts in one order, since FSDP2's shards follow the ranks, and says so.

## A call's own timeout

A step has the longest of its calls' timeouts, and a call with its own shares no step with queued ones. A short one must also end the wait for a rank of the same site.
Raising from `wait()` alone would leave the call under way, and it could commit after the script had begun to repeat it. So the site's first exchange has the timeout, and its end loses the job.

We then ran 79 expressions on Gloo and on Braid. Beyond the reported faults, they found `send(dstRank=)`, the result of `reduce` away from its root, and hooks that were taken and never called.
Still unlike Gloo: sparse tensors, hooks, `reconfigure`, a store's queues, `Work.timeout` and direct `torch.ops.c10d` calls raise, and the future of `all_gather_into_tensor` holds one tensor, not its parts.

## Large worlds

A join lists each rank's host, in up to 6 bytes, and a packet holds 64 KiB. Runs of hosts would be short only while hosts are in order, and the kernel's default buffer
stops a larger packet at 208 KiB. So any large request goes in a memfd, of up to 16 MiB. Behind that lay a search of the site's list for every rank of the world, now a bisection,
and a table of cards that nears the store's limit of 8 MiB, now compressed to under 1 MiB for 32,768 ranks.
No such world of processes has been run. We ran one real rank of it, whole jobs whose join is 1 MB, and a step of all its ranks in the Go library, on a simulated network. Gloo inside a site still connects each pair of ranks.

## Lightning and Accelerate

Lightning takes its sampler's size from `num_nodes` times `devices`, and outside torchrun it works out its own rank too. Under torchrun a second site failed with "Invalid rank 2".
Without it, each site drew the same samples, and nothing said so. A general check, that a `DistributedSampler` covers the world, would refuse tensor parallelism.
A plugin would help only those who know that they need it. So Braid answers three of the strategies' properties itself, only in a world of several launches.

The first recipe passed, and a run with validation then failed: on any backend but Gloo, Lightning averages its count of samples, an integer. Braid now does that as NCCL does.

On CPUs Accelerate refused the name "braid" and advised "gloo", with which each site would train alone. It now takes the name. Where it would ignore the world, it is refused.

Two failures that looked like Braid's were not. DeepSpeed's loss was 0.006 from one process's, because it clips gradients by default.
And torchtitan resumed with another loss, because our example's loader saved every rank's position under one key.

## Containers of arrays

Each leaf is one operation, in the order of the leaves' paths. Two sites with `{"a", "b"}` and `{"a", "c"}` would add unrelated arrays of one size.
The step's label was the first guess, but it must be the same at all ranks, and only peers have the same containers. Gathering a digest would show a difference only after the vote.
So four sums of at most 256 bytes follow, whose sizes spell 32 bits of a digest, and the commit's own comparison of sizes aborts the step.

An independent check found two wrong answers in the first form. The result's containers were made before its arrays were filled, so a pytree whose constructor copies kept garbage: they are now made in `wait()`.
And a bare number had no digest, so a broadcast of 1.5 onto a placeholder of 0 gave that float's bits as an integer.
