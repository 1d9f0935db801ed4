# A NumPy number in the state barred a site's return

**Found by** reading, and then shown on three sites.

**Showed.** A `LambdaLR` used `np.cos` after its first step. The job started, and a site that was launched again failed with `UnpicklingError`.

**Cause.** The state is read with `weights_only=True`, which refuses NumPy's values. The rate became one only after the start, at which every site loads the state.

**Fix.** `unpack()` allows NumPy's numbers and arrays, but for those that may hold objects, and empty bytes.

**Test.** `test_a_site_returns_though_numpy_has_worked_out_the_rate` in `test_elastic_values.py`.
