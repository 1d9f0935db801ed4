# The hand-over cannot tell a cache from state in a buffer with `persistent=False`

**Closed** by [one rule in place of the guessing](../run-once.md#what-is-not-declared). The rest of this file is of the design before that.

**Showed.** A running average in such a buffer, `None` until the first pass, began anew at a site that returned: a wrong model, and no error.

**Found by** an independent check of the clients. The other cases below follow from the rule, and are shown by tests alone.

**Cause.** A module takes its peer's unsaved buffers [only if the two are otherwise alike](unsaved-buffers-drift.md). Of the rest of the model, only [what has changed since the loop began](cache-is-taken-without-its-key.md) is looked at.

**Still open.** A persistent buffer has none of these faults.

- One that is `None`, or of another shape, stays. To take it would break a module that sizes it once by its site's own batch, and the two look the same at a return.
- Random features stay if an attribute beside them differs, such as a seed or a count of passes. That looks the same as a cache and its key.
- State that passes write to such a buffer stays, with a warning, if an attribute elsewhere has changed too, such as a counter, or the kind of attention that BigBird picks in its first pass. The module's other such buffers stay with it. So does a cache whose key is persistent, and so travels. Both are as in 0.2.0.
- A cache of a fixed shape is still taken without its key in the cases below, which the hand-over brought in.
  - No model holds the key, as with a global or a closure. Braid then sees the same as for a count in a buffer.
  - The key is outside the cache's module, and the sites' keys differed before the loop began. That looks the same as random features beside a site's rank.
  - The key is an alias of a buffer that the peer has since replaced, and the sites began with different values in it.
  - The key is a plain attribute of a module that writes unsaved buffers of its own, and does not contain the cache's. Or it is among over 4,096 items, amid a text of over 65,536 letters, or past a model's first 131,072 values.

**Test.** In `test_elastic_unsaved.py`: `test_what_may_be_a_cache_is_taken_only_with_an_equal_key`, `test_a_cache_that_either_site_has_written_stays` and `test_a_site_that_lacks_what_the_members_have_written_to_one_stops`.
