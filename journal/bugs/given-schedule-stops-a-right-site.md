# DiLoCo stopped a returning site for a scheduler that had changed no rate

**Found by** an independent check of [the fix that caused it](diloco-first-iteration-at-the-old-rate.md).

**Showed.** A script gave its warm-up as `schedule`, and levelled a `MultiStepLR` after the optimizer's step, far from its milestone. A returning site had the right rates, and was stopped.

**Cause.** The lag asked whether the rates had changed, and not who had changed them.

**Fix.** The `step` of the given schedule's class is wrapped, and what changes within it is laid to no other scheduler.

**Not taken.** Comparing with the schedule's `get_last_lr()` would hide a late scheduler that steps before it. Wrapping the other schedulers would take a step that is not seen for a harmless one.

**Test.** `test_what_the_given_schedule_changes_is_not_laid_to_another` in `test_diloco_rates.py`.
