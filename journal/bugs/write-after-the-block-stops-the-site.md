# Evaluating or normalising after a failed block stopped the site

**Closed** by [running the script once](../run-once.md), which undoes nothing. The rest of this file is of the design before that.

**Found by** an independent check of [the fix that undoes a whole body](undo-comes-before-the-scripts-own.md).

**Showed.** After the block, the body merged and unmerged a LoRA layer, switched Schedule-Free's mode and back, or normalised rows beside a loader that counts. At the first failure the healthy site stopped. 0.2.0 trained on.

**Cause.** What the body did after the block counted as the attempt's, and rounding counted as a write.

**Fix.** If no weight has changed as the block fails, what the rest of the body writes to weights stays, as in 0.2.0.
That does not hold if the rest of the body leaves a further attribute or buffer changed. Attributes go back, so a layer that was left merged would lose its `merged` flag, and be wrong with no error.

**Cost.** [A decay after the block is made once more for each failure.](write-after-the-block-stays.md) A failure reads the frozen weights once more.

**Still open.** A body that leaves a frozen weight merged stops the site, though 0.2.0 trained on. By reading, the three forms above do too if the block also writes weights, or the body then changes a further attribute.
To keep the attributes that changed only after the block would mend some of that, and was not tried.

**Test.** `test_aborts_change_no_bit_of_a_run` in `test_elastic_once.py`, in the forms `merged into frozen` and `late decay`.
