# Elastic refused a part that pickles a tensor

**Showed.** A sampler whose state is `pickle.dumps()` of its generator's state stopped every site at the start, for not restoring every bit.

**Found by** an independent check of the change that began to compare bytes.

**Cause.** Pickle names a tensor's storage by its address, so equal tensors have different bytes.

**Fix.** Bytes that hold a pickled tensor are handed over and not compared, as all bytes once were. To compare their content would run whatever they name.

**Test.** `test_a_pickled_tensor_is_not_compared_by_its_address`.
