# A buffer could not grow once Elastic had shared it

**Showed.** Under quantization-aware training on CPUs, the first site ended with "Trying to resize storage that is not resizable".

**Found by** an independent check of elastic jobs from Python.

**Cause.** `Tensor.numpy()` fixes a storage's size for good.

**Fix.** The bytes are read through DLPack, and written with `copy_()`.

**Cost.** None.

**Test.** `test_a_buffer_may_grow_after_the_state_has_been_shared`.
