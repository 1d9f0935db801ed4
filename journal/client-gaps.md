# Unequal sites, and the client's last wrong answers

What [running once](run-once.md) left: three wrong answers, and three things that users could not do. Nothing here has run on a GPU.

## Attributes

**Decision.** Every value is compared, by its module and its name. The table of hashes grows with the number of values that are each site's own.

Values had been compared by class and name, since 256 slots could hide nothing only while few names were each site's own. By module, one such value in each of 80 layers would fill them.

| Option | Result |
| --- | --- |
| Learn nothing, and have the script name all that is each site's own | Reasoned: `self.last_input` would stop a right script, weeks into a run |
| One exact slot for each name | Reasoned: names appear amid a run, and at some ranks only, so the sites would have to agree on a list |
| One digest, and more steps to find what differs | Reasoned: a site may fetch the state between those steps, so their phase would be part of it |
| **A Bloom filter that is four times as large once a fifth is marked** | Chosen. Its size changes only when a sum counts, so it travels in the snapshot. Growing forgets what was learnt, which can only refuse more |

- A large value is read when it is replaced or PyTorch counts a write, and in the sum after a state is shared. A value that is each site's own is never read again.
- **DiLoCo compares after a round's first iteration,** since that is where a site jumps to. The first draft compared at the send, and would have missed a site that trained wrongly until the script next set the value.
  With a delay of a whole round the last sync is the first to hold two such iterations, so there every sync compares two.
- **Two wrong guesses.** To read large values only when a site is returning missed an array, because DiLoCo sends a sync again without looking again. And ranks with a torn checkpoint jump alone, so the trial must be agreed within the site.
- **Cost.** CPU time of one iteration's comparison, as the median of 60, twice each on a busy machine:

| Model | By class | By module |
| --- | --- | --- |
| 3 modules | 0.06 and 0.09 ms | 0.24 and 0.30 |
| 200 modules | 0.9 and 1.8 | 1.7 and 1.9 |
| Llama of 80 layers | 9 and 14 | 18 and 19 |

## A loop that is left

**Decision.** A plain `for` needs nothing. Any other loop needs `with diloco:`, and raises before its first iteration without it.

A `for` statement that calls `__iter__` itself is the only holder of what it gets, so Python frees that at a `break`. One look at two instructions tells that case, and any doubt refuses.
That replaces the search of running frames, which could not tell evaluation from training after `next()`. To require the block everywhere would have been simpler still, and broken the manual's own loop.
It does break right scripts that use `tqdm` or `zip`. Inside the block the model is the site's own by declaration, so a save there after a `break` is not refused.

## Unequal sites

**Decision.** The core is unchanged. All sites use the largest founder's shards, and the agent says which rank carries each (`run/agent/deal.go`).

The core gives group `g` to host `g % hosts` at each site, and all sites have the same groups. So a shard's carrier must be on that host, and under FSDP2 hold that part of the model.
That can always be met under DDP, and under FSDP2 if hosts are alike. The state is cut by shards and not by ranks, so it does not matter which site it comes from.

| How sites learn the number of shards | Result |
| --- | --- |
| An option | The script would have to know every site's size |
| A meeting, as fixed jobs have | A site that returns finds nobody there |
| A second elastic job that holds the number | Every member would need a thread to serve it, and it could be lost by itself |
| **Join with one's own, and ask the other first hosts meanwhile** (`bids.go`) | Chosen. Equal sites wait for nothing. The deal is among the job's settings, so a race can only refuse |

Two races were found, both of a host that gave up before its first host had heard, or after that had gone. So a refusal is now doubted for 2 s, or 10 s among unequal sites, and wrong settings take that much longer to report.
That made a third: a host that tried again after the others had given up waited for them. Its refusal now stands after 10 s, unless it knows of unequal sites.

Not built: other numbers of FSDP2 shards at each site, which needs every parameter cut anew; and a later site that is larger than every founder.
While a join waits, each host asks its first host once a second for lists as long as the site's ranks. That has been run only with two hosts a site.

## Checkpoints

**Decision.** A distributed save on a `"braid"` world finds out which ranks share a disk, by a marker file, and copies the files to the other disks. It raises only if that fails.

To refuse every such save was the first plan. But torchtitan saves on the world and has no setting for it, and its loaders' keys are each rank's own, so a site's own copy would not let an empty site resume.
The price is the whole checkpoint on every disk, sent by one broadcast after another. It has not been timed at any real size. A script that skips `dcp.load` where it finds no folder must call `fetch_checkpoint()` first: nothing else could give it the iteration.

## Global batches

**Decision.** A batch counts only if every rank that was dealt a share is in the sum. Otherwise it is dealt again, in a new iteration.

To keep the partial sum and compute only the lost shares would save most of one pass for each loss, and put a gradient into every snapshot. A site that returns has no share in its first sum, and the average is scaled for that, so a return costs nothing.

## Lines

The aim was under 13,500, from 14,682. This work added about 590, and a search for what running once had made needless found almost nothing: a scan for unused names, and a reading of about three quarters of it.
What is large is documented, and would have to be withdrawn:

| Feature | Lines, about |
| --- | --- |
| Telling an older checkpoint from a random start, before DDP's broadcast | 570 |
| Epochs that are unnumbered, left early or passed over | 450 |
| Checks for other trainers | 460 |
| Futures' callbacks that make calls | 380 |
| DiLoCo's comparison of rates and schedulers | 250 |

## GPUs

- A group inside a site now has the NCCL options that it was made with, and receives share one stream.
- The snapshot pins exactly its size, and checks that there is room.
- **Its copy is still in the caller's stream,** so the forward pass waits for it. On another stream it would race with whatever the script writes next, such as a buffer or a decay, and Braid cannot see those. A second copy on the GPU would avoid both, at the price of that memory.
