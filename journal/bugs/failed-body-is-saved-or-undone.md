# The rest of a failed body sees the attempt's traces, and its last change may be undone

**Closed** by [running the script once](../run-once.md), which undoes nothing. The rest of this file is of the design before that.

**Found by** an independent check of [the fix that undoes a whole body](undo-comes-before-the-scripts-own.md).

**Showed.** With no error:
- A body copied averaged weights into the model and left by `break`, after a block that had failed. The `break` undid the copy. 0.2.0 was right.
- A checkpoint that was saved after a failed block had the buffers of before it, and the attributes of after it. 0.2.0 does the same.

**Cause.** Persistent buffers go back as the block ends, and all else as the body does.

**Fix.** [Weights that are written only after the block stay](write-after-the-block-stops-the-site.md), which mends the first.

**Still open.** The checkpoint. And the copy is still undone if the body also changes an attribute, as `eval()` does, or if the block had written weights. By reading, buffers that are loaded with it always go back.
To put everything back as the block ends [undid attempts twice](undo-comes-before-the-scripts-own.md). Save only `if attempt.committed`, and load after the loop.

**Test.** `test_aborts_change_no_bit_of_a_run` in `test_elastic_once.py`, in the form `checkpoint`, and `test_a_site_that_was_left_out_saves_nothing_until_it_has_the_members_state`.
