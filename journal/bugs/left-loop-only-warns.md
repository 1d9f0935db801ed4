# A DiLoCo loop that is left without `finish()` only warned

**Found by** an independent attempt to break [the fix of early exits](loop-that-is-closed-late.md), which made such a launch fail.

**Showed.** After a `break`, or [a loader that ends first](zip-drops-the-last-round.md), each site saved a model of its own, and its launch succeeded.

**Cause.** No code of Braid's need run at a `break`. To raise at the save would lose the model.

**Fix.** `_status.py`. The script runs to its end with its own weights. Each rank then leaves the job and waits for its neighbours, and all exit with status 1. A rank that waits closes its Gloo connections, as its exit would, so none waits for it in turn.
The hang of the second attempt below is PyTorch's: after a restart under static rendezvous, `init_process_group()` reads the last launch's addresses from torchrun's store. So the last rank deletes those, and leaves a mark at which `DiLoCo` raises.

**Cost.** A script that means to keep its own model needs `close(keep_own=True)`. One more Gloo group at each site. `sys.exit` is wrapped, to learn the status.
Where that misses it, as in `sys.exit(main())`, it becomes 1 and a restart is not refused. Under NCCL such ranks wait only 30 s, and a slower one then fails alone.
Under NCCL, a rank that leaves the loop alone and runs to its end stays until its neighbours' collective times out. A process that runs no exit handlers has only the log's warning.

**Failed attempts.** First the site's last rank to end exited with status 1. With two torchrun nodes, one then restarted alone and hung. Without torchrun, a rank that called `sys.exit()` waited for a neighbour that waited for it.
Then the ranks waited 30 s at most, and failed together or not at all. The case of two nodes still hung. And any failing status has a launcher run a script again that had done its work.

**Test.** `test_without_it_every_rank_saves_and_then_fails` in `test_diloco_breaks.py`, and `test_diloco_launchers.py`, with two nodes of torchrun. The earlier test wanted an exception in the script, which under a kept `zip` cannot be told from a save inside the loop.
