# A DiLoCo loop that is left without `finish()` only warns

**Fixed.** [A loop whose end Braid cannot see is refused](../client-gaps.md#a-loop-that-is-left), and once one has been left, to use the model raises. The rest of this file is of the design before that.

**Found by** an independent attempt to break [the fix of early exits](loop-that-is-closed-late.md), which made such a launch fail.

Each site keeps its own model, as in 0.2.0. It gets a warning as the iterator is freed, and an error line and a `RuntimeWarning` at its exit, but nothing fails. A script that saves the model takes it for the common one.

For a plain `break` or an exception this is a step back from 352f6118, which gave every site the model of the last sync. That dropped up to a round's training, and [overwrote what scripts had loaded or set](loop-that-is-closed-late.md), which was worse: here nothing is lost.
[A loader that ends first](zip-drops-the-last-round.md) is likewise mended only for a script that calls `finish()`.

**Cause.** No code of Braid's need run at a `break`. To raise at the save would lose the model.

**Failed attempts.** First the site's last rank to end exited with status 1. With two torchrun nodes, one then restarted alone and hung. Without torchrun, a rank that called `sys.exit()` waited for a neighbour that waited for it.
Then the ranks waited 30 s at most, and failed together or not at all. The case of two nodes still hung. And any failing status has a launcher run a script again that had done its work.

The third, 26249e48, has the ranks wait for each other in a Gloo group of their own and exit with 1. It deletes the launch's addresses from torchrun's store, since stale ones caused that hang, and leaves a mark at which a restart raises.
An exit handler is not told the status, so it wraps `sys.exit`. That misses `sys.exit(main())`, which has taken the old function, and `raise SystemExit`. A review ran those on two nodes:

| The script, amid its loop | With 26249e48 |
| --- | --- |
| Returns 3 to `sys.exit(main())` | Status 1 |
| Raises `SystemExit(75)`, as to be queued again | Status 1 |
| Breaks and saves, in `sys.exit(main())` under `torchrun --max-restarts 1` | It is restarted, trains from the start, and saves again |

The last would overwrite a model that was saved, and 0.2.0's manual allows that script. The attempt also deletes every other key of that store, and skips the C library's earlier exit handlers. So it was left out.
No simpler form was found: one that cannot see the status must either replace a real one or miss those scripts, and one that fails without the mark gets the script run again.

**Test.** `test_without_it_no_site_saves_its_own_model_unawares` in `test_diloco_breaks.py`. `test_a_loop_whose_end_cannot_be_seen_is_refused_before_it_begins`.
