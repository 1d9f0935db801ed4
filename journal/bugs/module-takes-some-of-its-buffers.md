# A module took some of its peer's unsaved buffers, and kept others

**Found by** an independent check of [the fix that caused it](cache-is-taken-without-its-key.md).

**Showed.** A module kept a written cache whose key might differ, and took the random values from which its peer's was made. The docs say all or none.

**Cause.** A doubtful key was applied to each buffer by itself.

**Fix.** The whole module keeps its own, and so does any that shares a buffer with it.

**Cost.** Random features beside such a cache stay a site's own too, as in 0.2.0. The warning names them.

**Test.** `test_a_module_that_keeps_a_written_buffer_keeps_its_others_and_those_that_it_shares`.
`test_a_cache_keeps_to_its_key_through_drawn_returns` had demanded the mix. It now demands all or none, and that random features in a module of their own always travel.
