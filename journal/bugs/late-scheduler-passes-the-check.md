# A scheduler that is levelled too late may pass DiLoCo's check

**Closed** by [comparing the inner rates and carrying the outer](../run-once.md#diloco). The rest of this file is of the design before that.

**Found by** an independent check of [that check](diloco-first-iteration-at-the-old-rate.md). 0.2.0 has it too.

**Shows.** A script levels a scheduler after `optimizer.step()`, though the manual says before. A returning site trains one iteration at its old rate, and counts.

**Causes.**
- With two schedulers, the lag is their maximum, so a warm-up's 1 at every site hides a decay's 1.
- With fractional epochs, as in `CosineAnnealingWarmRestarts.step(epoch + i / n)`, the lag is rounded to 0.
- If `delay` is a whole round and the site returns for the last round but one, the last round overwrites the lag before any sync has judged it.

**Not fixed.** A sum of lags would refuse a late scheduler that has changed no rate beside one that has, since nothing says which of them did. Rounding a fraction up gives 1 at every site.
A fix needs each scheduler's own exact lag in the sync, kept until it is judged. There was no time to try that.

**Test.** `test_no_late_scheduler_passes_for_a_level_one` in `test_diloco_rates.py`.
