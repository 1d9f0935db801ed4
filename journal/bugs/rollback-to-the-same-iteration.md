# A rollback to the iteration that had failed lost the job

- **Found by:** an independent check of the clients, with a paused rank.
- **Showed:** A script answered `AbortedError` by loading its last checkpoint. If that was of the same iteration, every rank was told that the weights had changed, though no bit had.
- **Cause:** `Weights` also asked the version counters, which `load_state_dict()` moves.
- **Fix:** A retry needs the same parameters with the same bits, and no longer the same counters. Those had also caught a transposition in place, so shapes, types and strides are now compared.
  PowerSGD's state was put back only while the counters stood still, so to drop them alone would have given a wrong model. A retry now always puts it back to what the try's first pass found.
- **Still refused:** The same `n` after an optimizer's step in that try, even after a load: Braid cannot tell that the optimizer's state is back.
- **Tests:** `test_a_checkpoint_of_the_same_iteration_may_be_loaded` in `test_reloads.py`, and `test_a_load_of_the_same_bits_is_no_change_but_a_transposition_is` in `test_restart.py`.
