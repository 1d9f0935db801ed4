# A meter in the model stopped every site at the first failed attempt

**Closed** by [running the script once](../run-once.md), which undoes nothing. The rest of this file is of the design before that.

**Found by** an independent check of [the fix that puts weights back](failed-attempt-keeps-weights.md).

**Showed.** The model held a meter of tensors, an object that keeps a layer's output, or a `random.Random`. Or the loop added a hook before the block, and removed it after.
At the first fault every site stopped: "a failed attempt has changed AverageMeter.count, which cannot be put back". 0.2.0 trained on, to the right weights.

**Cause.** `Elastic` took over a fixed job's refusal of any change in an object that is no plain data. Hooks were counted [before the script had removed its own](undo-comes-before-the-scripts-own.md).

**Fix.** Such an object stays as it is. A site that returns is not given it either, so a script cannot in general rely on it.
It still stops the site if it holds a parameter that has changed, or [seems to remember what was undone](attribute-goes-back-without-its-schedule.md). Hooks and children are counted as the loop's body ends.

A script that clamps its weights and fills a rate that is a tensor was stopped too. An optimizer's rates are now copied, and go back with the weights.

**Cost.** [An object whose count does affect training](attempt-is-remembered-elsewhere.md) now runs ahead with no error, as in 0.2.0.

**Test.** `test_aborts_change_no_bit_of_a_run` in `test_elastic_once.py`, in the forms `held count` and `hook`.
