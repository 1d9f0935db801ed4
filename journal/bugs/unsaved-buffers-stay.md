# The hand-over cannot tell a cache from state in a buffer with `persistent=False`

**Showed.** A running average in such a buffer, `None` until the first pass, began anew at a site that returned: a wrong model, and no error.

**Found by** an independent check of the clients. The other two cases below follow from the rule, and are shown by tests alone.

**Cause.** A module takes its peer's unsaved buffers [only if the two are otherwise alike](unsaved-buffers-drift.md), and only that module is looked at.

**Still open.** A persistent buffer has none of these faults.

- One that is `None`, or of another shape, stays. To take it would break a module that sizes it once by its site's own batch, and the two look the same at a return.
- Random features stay if an attribute beside them differs, such as a seed or a count of passes. That looks the same as a cache and its key.
- A cache of a fixed shape is taken without its key if that is in another module, or in an object that is no plain container. The hand-over brought this case in.
  To compare the whole model's attributes would let one counter anywhere stop every hand-over.

**Test.** `test_a_module_that_is_unlike_its_peer_gets_what_is_no_cache` and `test_a_cache_stays_with_a_key_that_another_module_holds` are expected to fail.
