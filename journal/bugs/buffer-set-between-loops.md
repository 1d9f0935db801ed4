# A buffer that was set between two of DiLoCo's loops was undone

**Found by** an independent attempt to break the fixes of DiLoCo's loop and schedulers.

**Showed.** A script took epochs by `islice`, and set a temperature to 1, 0.5 and 0.25 before them. It trained with 1 throughout, and nothing said so.

**Cause.** `Common.take_own_back` checked only the weights for changes, and restored the buffers too.

**Fix.** [Leaving a loop no longer touches the model](loop-that-is-closed-late.md), so nothing is set aside or restored.

**Failed attempt.** Setting aside only the buffers that differed from the common ones, and refusing changes to those, missed a write of the common value itself. It also refused batch norm between two loops.

**Cost.** None of its own.

**Test.** `test_diloco_breaks.py`: `test_a_buffer_that_is_set_between_loops_stays`.
