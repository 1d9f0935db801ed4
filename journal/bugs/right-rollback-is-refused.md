# A right rollback is refused by chance

**Closed.** [A fixed job no longer tries a step again](../run-once.md#fixed-jobs). The rest of this file is of the design before that.

**Found by** drawn rollbacks, as [the rule against a repeated update](going-back-repeats-a-message.md) was tried.

**Showed.** 5 of 57,600 lost the job with `JobLostError`. Each had a rounded checkpoint, or had unfrozen a layer meanwhile.

**Cause.** An update is refused if more of a sample of the weights are as the last step left them than as that update first found them. Rounding leaves none as they were found, so one that equals its later value is enough.

**Still open.** To ask for more would pass a script that loads nothing and writes to nearly all of the sample, which gives a wrong model.

**Test.** `an_iteration_is_not_begun_again` and `nothing_follows_a_failure` in `position_ranks.py`.
