# A loader that ends with DiLoCo's iterations drops the last round

**Found by** an independent attempt to break the fixes of DiLoCo's loop and schedulers.

**Showed.** `zip(loader, diloco.iterations(n))` with exactly `n` batches runs every iteration, and ends with the common model of the round before the last. The site logs that the loop was left early, and its checkpoint has the rest.

**Cause.** The last sync runs when the iterator is asked for one more, and `zip` stops at the loader first.

**Open.** No fix was tried. A sync as the generator is closed could raise to nobody, and cannot tell a whole last iteration from one that an exception cut short. `zip(diloco.iterations(n), loader)` is right.

**Test.** `test_diloco_breaks.py`: `test_a_loader_that_ends_with_the_iterations_loses_no_round`, which is expected to fail.
