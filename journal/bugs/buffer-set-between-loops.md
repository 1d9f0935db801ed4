# A buffer that was set between two of DiLoCo's loops was undone

**Found by** an independent attempt to break the fixes of DiLoCo's loop and schedulers.

**Showed.** A script took epochs by `islice`, and set a temperature to 1, 0.5 and 0.25 before them. It trained with 1 throughout, and nothing said so.

**Cause.** `Common.take_own_back` checked only the weights for changes, and restored the buffers too.

**Fix.** A buffer that equals the common one is not set aside, so a change to it stays. A change to any other is refused, as a weight's is. Keeping that too would be wrong for `mul_(0.5)`, which then starts from the common value.

**Cost.** Batch norm that runs in training mode between two loops is refused, and so is a temperature that is set twice with no sync between.

**Open.** A write of the very value that the common model has is not seen, and the site's own value comes back. Tensors' version counters would see it, but would also refuse a script that swaps other values in for an evaluation, and back. They were not tried.

**Test.** `test_diloco_breaks.py`: those of `with_temperatures`, of which one is expected to fail.
