# An attribute went back without the part of the state that had set it

**Closed** by [running the script once](../run-once.md), which undoes nothing. The rest of this file is of the design before that.

**Found by** an independent check of [the fix that puts weights back](failed-attempt-keeps-weights.md).

**Showed.** A curriculum in `Elastic`'s state set a layer's slope when its stage changed. That attempt failed, the slope went back and the stage stayed, so the retry did not set it.
A site that returned loaded the stage, and set it. The sites trained different functions, with no error. 0.2.0 was right.

**Cause.** Attributes and buffers always went back, but the state's other parts only with trained parameters.

**Fix.** The retry is watched. The site stops if it repeats neither some change that went back nor some that stayed. BatchNorm's statistics do not count.
So the curriculum gets an error, and [not yet the right model](torn-check-stops-right-programs.md).

**Tried and removed.** The other parts also went back if attributes or buffers had changed, and so had a part that holds a module. That gave this curriculum the right model.
But it [skipped batches with no error](part-goes-back-without-its-loader.md), and [stopped a site for a signal's flag](flag-in-a-part-stops-the-site.md).

**Not chosen.** To put the parts back whenever a buffer or an attribute has changed. A script that steps its scheduler once for each new iteration would then be stopped for any cache in its model.

**Cost.** A failure compares all attributes and buffers with their copies. A script may be stopped that both sets an attribute by chance and notes the iteration in a part of its state.

**Test.** `test_aborts_change_no_bit_of_a_run` in `test_elastic_once.py`, in the forms `stage` and `rate`.
