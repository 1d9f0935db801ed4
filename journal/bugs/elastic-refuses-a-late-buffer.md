# Elastic stopped a model whose buffer is `None` until the first pass

**Showed.** After `register_buffer("mean", None)` and a pass that set it, every site got `DivergedError`.

**Found by** an independent check of the clients.

**Cause.** The buffers that each step sends were listed once, as `Elastic` was made. And `load_state_dict()` refuses a value for a buffer that is `None`, so no site could have returned.

**Fix.** They are listed for each step, and a site that loads a state first gives such a buffer a tensor. DiLoCo still asks for a forward pass beforehand.

**Test.** `test_a_buffer_may_be_none_until_the_first_pass`.
