# A lone array was broadcast into another type

**Showed.** A float32 of 1.5 came as the integer 1069547520. A sum of shapes (2, 3) and (3, 2) committed.

**Found by** an independent check of elastic jobs from Python.

**Cause.** Only containers were followed by the small sums that spell their shapes and types. The agent is told a broadcast's size, and a sum's size and type.

**Fix.** A step whose lone arrays have more to them than that ends with one set of such sums.

**Turned down, or guessed wrongly.** A set after each array would shift the numbers by which `fetch()` finds results.

**Cost.** Four small sums in such a step. It aborts as a mismatch beside a rank of an earlier version, or one in another language.

**Test.** `python/tests/test_lone_arrays.py`.
