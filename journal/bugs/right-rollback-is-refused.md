# A right rollback is refused by chance

**Found by** drawn rollbacks, as [the rule against a repeated update](going-back-repeats-a-message.md) was tried.

**Showed.** 5 of 57,600 lost the job with `JobLostError`. Each had a rounded checkpoint, or had unfrozen a layer meanwhile.

**Cause.** An update is refused if more of a sample of the weights are as the last step left them than as that update first found them. Rounding leaves none as they were found, so one that equals its later value is enough.

**Still open.** To ask for more would pass a script that loads nothing and writes to nearly all of the sample, which gives a wrong model.

**Test.** One case of `test_a_load_passes_though_one_element_is_rounded_to_its_later_value` is expected to fail. Its values are chosen: seeds 40 to 1,299 of `is_refused()` gave no such draw.
