# Elastic stopped runs whose state held a pickle

**Found by** an independent check of [the fix that compared bytes](bytes-and-sets-are-not-compared.md).

**Showed.** A sampler whose state was `pickle.dumps()` of a tensor was refused at the start. With a pickled dict of strings, one site's return ended the run at every site with `DivergedError`. So it did with torchtitan's cursor over interleaved streams. All of these ran before.

**Cause.** Bytes were hashed as they are. But pickle names a tensor's memory by its address, and tells a shared string from an equal one. The cursor's pickle also holds a private counter, which a load resets.

**Fix.** Bytes are not compared, as they were not before. They are still checked in transit. Sets, keys and NumPy's values were gone through for the same mistake: an array's padding was hashed, and no longer is.

**Tried.** A first repair passed over only the pickles that hold a tensor, and so missed the strings and the cursor.

**Turned down.** To unpickle and compare would run any code, and would still trip on the cursor's counter: only the part knows which of its bytes matter.

**Cost.** Sites whose bytes really differ are not told, nor is one whose `load_state_dict()` ignores them. The manual says so, and to give a dict instead.

**Test.** `test_a_site_returns_though_equal_states_pickle_differently` and `test_nor_does_the_padding_of_an_array` in `test_elastic_values.py`.
