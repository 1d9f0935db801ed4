# A write to weights after a failed block stays

**Closed** by [running the script once](../run-once.md), which undoes nothing. The rest of this file is of the design before that.

**Found by** an independent check of [the fix that puts weights back](failed-attempt-keeps-weights.md).

**Showed.** A script decays its weights after the `with` block, outside `if attempt.committed`. Each failure decays them once more, at every site and with no error. 0.2.0 does the same.
A write that is made there once for each iteration comes before the retry's gradient, and not after it.

**Cause.** Such a write is left alone, unless the block had changed weights too, or the body then changes a further attribute or buffer.

**Tried and removed.** [To put back all that the body wrote](undo-comes-before-the-scripts-own.md) gave the decay the right model, and stopped the site for the single write.
But it [stopped right programs](write-after-the-block-stops-the-site.md), and [undid a last load of weights](failed-body-is-saved-or-undone.md) with no error.

**Still open.** Make such a write only `if attempt.committed`.

**Test.** `test_aborts_change_no_bit_of_a_run` in `test_elastic_once.py`, in the forms `late decay` and `late once`.
