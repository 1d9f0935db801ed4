# A check of unequal sites, global batches and checkpoints across disks

An independent attempt, by a model that wrote none of it, to get a wrong model or lose a checkpoint with [what the client gained](client-gaps.md) after 9915f0c4.
All ran on CPUs, with PyTorch 2.15 and the lab's three sites. Each find had a failing test first.

## Found, and fixed

- [A death amid a save, or a shared folder that seemed not to be, lost or mixed a checkpoint.](bugs/death-amid-a-save.md)
- [Different saves of one name were loaded as one.](bugs/two-saves-of-one-name.md)
- [`with diloco:` around each epoch, or in a generator, gave a wrong model.](bugs/block-in-the-wrong-place.md)

## Held

| Tried | Judged by | Kept in |
| --- | --- | --- |
| `GlobalBatches` on unequal sites under DDP and FSDP2, with clipping, momentum and a scheduler, and batches of 3, 11 or 64 of 50 samples. A site is killed amid `backward()` or after the commit, returns smaller, is cut off, or is late for a grace: at the first batch, the sixth and the last | One process, 15 runs | `test_elastic_drawn_batches.py` |
| `async_save` to a disk at each site while DDP trains, over an earlier save that had more files | The gradients, and a load | `test_checkpoints.py` |
| DiLoCo on unequal sites after one is lost for good, with and without `weights` | The weighted average, 6 runs | |
| BatchNorm on unequal sites with a kill, under `Elastic` and DiLoCo | The same bits at all sites, 4 runs. Under DiLoCo with FSDP2 each shard's ranks have their own statistics | |
| One weight is changed at one rank of the smallest or largest site | `DivergedError` at all, 4 runs | |

The comparison of attributes and the agent's bids were only read, and no gap was seen that the manual does not name.

## Not tried

A real NFS: its late lookups were mocked. Tensor parallelism on unequal sites, GPUs, PyTorch 2.11, and a copy at a real size.

Under `Elastic` and DiLoCo the world is not `"braid"`, so a save is not copied between a site's hosts.
With `GlobalBatches`, BatchNorm sees each rank's share, and also the passes that do not count.

## The older tests that changed

| Test | Verdict |
| --- | --- |
| `test_elastic_drawn_runs.py` | A little weaker: every drawn run is now in a block, so none draws a plain `for` that is left and then calls `finish()`. `test_diloco_breaks.py` has that without faults |
| `under_a_kept_zip`, in `test_diloco_breaks.py` | A little weaker: it ends with `close(keep_own=True)`, so it no longer goes through the refusal and `own_model()` |
| `test_a_host_that_joins_after_its_site_was_refused_is_refused_too` | Its cause is now another codec, since the old order of ranks is allowed under DDP. A late host at a site that cannot carry the shards is not tested |
| `test_a_site_whose_shards_lie_otherwise_on_its_hosts_cannot_join` | As strict: what it no longer refuses is compared with one process |
| `Cache`, in `test_elastic_unsaved.py` | It reads its site from the environment, where a closure had it. Closures are now compared, so the old model was perhaps refused. The changelog's "any value of a site's own" covers that |
| `test_unseen_attributes.py`, and the drift of unsaved buffers | Stricter |
| The rest | The same assertions, in a block or through new names. One penalty in `fsdp_ranks.py` avoids a crash of PyTorch's, on GPUs only |

The first three have since been restored. Drawn runs leave a plain `for` and call `finish()`; `under_a_kept_zip` leaves its block by an exception, is refused the model, and reads it in `own_model()`;
and a late host is refused for the order of its site's shards as well as for a codec.
