# Elastic did not compare bytes, sets or keys

**Closed.** Bytes are compared now, and the error names `ignore()`, with which a script [exempts a pickled part](../run-once.md#what-is-not-declared).

**Found by** reading, and then shown on three sites.

**Showed.** Sites whose states held different bytes or sets ran to the end with no error. So did a site whose `load_state_dict()` ignored its bytes. Complex numbers, dtypes and NumPy's values were skipped too, and between sites `{"a": 1}` passed for `{"b": 1}`.

**Cause.** `_leaves()` yielded only tensors, real numbers and strings, and the guard compared values without their names.

**Fix.** Those kinds but for bytes are digested too, a set in no order, an array without its padding, and each digest covers its name. Devices are left out, since each rank has its own. So are objects of classes that the script has allowed, whose pickles may differ where they are equal.

**Tried.** Bytes were digested too at first. That [stopped right programs](equal-states-pickle-differently.md), and was undone: sites whose bytes differ are still not told, and the manual says so.

**Test.** `test_elastic_values.py`: `test_sites_whose_values_differ_are_told[bytes]` and `test_bytes_that_differ_say_how_to_allow_that`.
