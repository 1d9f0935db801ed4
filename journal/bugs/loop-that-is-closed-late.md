# A DiLoCo loop that is closed late overwrote weights

**Found by** an independent attempt to break the fixes of DiLoCo's loop and schedulers.

**Showed.** After a `break` under `bar = tqdm(zip(diloco.iterations(n), loader))` the sites' models differed. The script loaded its best weights, and the common model replaced them as `bar` was freed.

**Cause.** Braid learns of a `break` only as Python frees the loop's generator, and `zip` keeps that alive.

**Fix.** `_writes.py` counts the writes to each weight since the iteration began, but for optimizers' steps. The model becomes the common one only if there were none, or as many as in an earlier whole iteration. Otherwise it stays, and the site logs that. A loop that is closed after another has begun does nothing.

**Cost.** Four reads of each weight's version in an iteration. A script that writes weights in a new way, and breaks in that iteration, keeps its own model.

**Open.** Until the `zip` is freed each site has its own model, and nothing is logged: no code of Braid's runs at that `break`. The late close still replaces buffers, and weights that were written through `.data`, by `dcp.load` into shards with no `load_state_dict` after it (which moves neither the DTensor's version nor its shard's), by an optimizer, or just as often as in an iteration. It logs that it does.

**Rejected.** A hook on `load_state_dict` misses `copy_`, and is pickled with the model. Reading from the stack whether the loop is still running depends on each Python's bytecode.

**Test.** `test_diloco_breaks.py`: those of `under_a_kept_zip`, of which two are expected to fail.
