# A loader that ends with DiLoCo's iterations drops the last round

**Found by** an independent attempt to break the fixes of DiLoCo's loop and schedulers.

**Showed.** `zip(loader, diloco.iterations(n))` with exactly `n` batches runs every iteration, and ends with the common model of the round before the last. The site logs that the loop was left early, and its checkpoint has the rest.

**Cause.** The last sync runs when the iterator is asked for one more, and `zip` stops at the loader first.

**Fix.** [The same as for a `break`](loop-that-is-closed-late.md). The model keeps all its iterations, `finish()` takes the last sync, and a launch that lacks it [fails](left-loop-only-warns.md).

**Why the sync is not taken unasked.** Braid sees the same calls if the script breaks in its last iteration, as at a loss of NaN, which a sync would give to every site.

**Cost.** Such a script must call `finish()`, or put `iterations()` first.

**Test.** `test_diloco_breaks.py`: `test_finish_takes_the_last_round_after_a_loader_that_ends_with_the_iterations` and `test_without_it_every_rank_saves_and_then_fails`.
