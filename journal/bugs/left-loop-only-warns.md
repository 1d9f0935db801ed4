# A DiLoCo loop that is left without `finish()` only warns

**Found by** an independent attempt to break [the fix of early exits](loop-that-is-closed-late.md), which made such a launch fail.

**Open.** Each site keeps its own model, as in 0.2.0. It gets a warning as the iterator is freed, and an error line and a `RuntimeWarning` at its exit, but nothing fails. A script that saves the model takes it for the common one.

For a plain `break` or an exception this is a step back from 352f6118, which gave every site the model of the last sync. That dropped up to a round's training, and [overwrote what scripts had loaded or set](loop-that-is-closed-late.md), which was worse: here nothing is lost.
[A loader that ends first](zip-drops-the-last-round.md) is likewise mended only for a script that calls `finish()`.

**Cause.** No code of Braid's need run at a `break`. To raise at the save would lose the model.

**Failed attempts.** First the site's last rank to end exited with status 1. With two torchrun nodes, one then restarted alone and hung. Without torchrun, a rank that called `sys.exit()` waited for a neighbour that waited for it.
Then the ranks waited 30 s at most, and failed together or not at all. The case of two nodes still hung. And any failing status has a launcher run a script again that had done its work.

**Test.** `test_without_it_sites_have_one_model_or_an_error` in `test_diloco_breaks.py`, which is expected to fail.
