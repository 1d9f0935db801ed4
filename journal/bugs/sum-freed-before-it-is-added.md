# After a signal, a GPU could add a sum that had been freed

**Found by** an independent reading of `_sums.py`. It has not been seen on a GPU.

**Showed.** Only with streams that stand in for a GPU's. A signal's handler raises after `hsdp()` has queued the additions of its sums to `.grad`, and before it has waited for them.
The next call lets go of the sums with no wait. Their memory belongs to another stream, which may use it again before they are read, and other streams may read the gradient too soon.

**Cause.** The wait was under the test of whether the additions were still to be made. The additions themselves, or a `zero_grad()` in place, make that test fail.

**Fix.** The streams are noted before anything is queued on them, and every call waits for those before it lets go of the sums.

**Tried.** To move the wait out from under that test is not enough. It waited for the current stream, and the first call may have been on FSDP2's and the second on the script's. Two of the test's four cases still failed.

**Test.** `test_no_sum_is_freed_before_a_gpu_has_added_it`, with a signal at each line. It needs no GPU, and the fix has not run on one.
