# A cache was taken without its key, which was an alias of a buffer that stayed

**Found by** an independent check of [the fix that caused it](compiled-ddp-keeps-its-own-buffers.md).

**Showed.** A parent kept its own unsaved buffer. Its child held that as an attribute, and took the peer's cache of it: a wrong model, with no warning.

**Cause.** An alias went by its buffer's name and not by its values, as if that buffer always travelled.

**Fix.** A module that holds an alias of a buffer shares that buffer, so both modules take their peers' or both keep their own.

**Turned down.** If an alias went by its values again, the child would keep its cache while the parent's buffer, and so the key, was overwritten.

**Cost.** A module that is unlike its peer now also keeps back the buffers that it has aliases of, as in 0.2.0. An alias of a buffer that the peer has since replaced [stays open](unsaved-buffers-stay.md).

**Test.** `test_a_cache_and_the_buffer_that_is_its_key_travel_together_or_stay` in `test_elastic_unsaved.py`.
