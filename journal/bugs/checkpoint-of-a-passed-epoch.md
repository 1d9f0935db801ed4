# A script that ignored `passed_over` wrote a wrong checkpoint

**Showed.** An independent check: a site that came back in the third epoch saved iteration 25 with a scheduler that had been stepped once too often. A run that resumed from it kept the wrong rate.

**Found by** an independent check.

**Cause.** What a script does to the state in [an epoch that is passed over](epochs-that-are-passed-over.md) is undone, but what it writes to a file is not.

**Fix.** In such an epoch the model's and the optimizer's `state_dict()` raise, as do pickling and copying the model, until the script has looked at `passed_over`. The site stops alone, and the error gives the line to add.
Loading the state again at that moment would not do: the script also saves its own number of the epoch, and one rank may save alone.

**Cost.** A script that only reads a `state_dict()` between epochs must look at `passed_over` too.

**Test.** `test_no_checkpoint_is_written_unawares_in_an_epoch_that_is_passed_over` in `python/tests/test_elastic_checkpoints.py`.
