# An attribute went back without the part of the state that had set it

**Found by** an independent check of [the fix that puts weights back](failed-attempt-keeps-weights.md).

**Showed.** A curriculum in `Elastic`'s state set a layer's slope when its stage changed. That attempt failed, the slope went back and the stage stayed, so the retry did not set it.
A site that returned loaded the stage, and set it. The sites trained different functions, with no error. 0.2.0 was right.

**Cause.** Attributes and buffers always went back, but the state's other parts only with trained parameters.

**Fix.** They also go back if attributes or buffers have changed, and so has a part that holds a module or a buffer. BatchNorm's statistics do not count, and a part with an iterator stays.
Where that does not apply, as when a curriculum is handed the model in each call or a part's tensors were written, the retry is watched. The site stops if it repeats neither some change that went back nor some that stayed.

**Not chosen.** To put the parts back whenever a buffer or an attribute has changed. A script that steps its scheduler once for each new iteration would then be stopped for any cache in its model.

**Cost.** A failure compares all attributes and buffers with their copies. A script may be stopped that both sets an attribute by chance and notes the iteration in a part of its state.

**Test.** In `test_elastic_traces.py`: `test_nor_of_one_that_does_more_around_the_block[stage]` and `test_a_site_stops_if_what_was_undone_is_believed_done`.
[A stage in the script's own variable](attempt-is-remembered-elsewhere.md) is still open.
