# Buffers that began empty were never agreed on

**Showed.** By reading, and then by its test: a buffer that gets its size in the first pass, as an observer's does, differed between the sites.

**Found by** reading; whose, was not recorded.

**Cause.** `Buffers` chose what to send when `Elastic` was made, and passed over empty ones.

**Fix.** It looks in each step, and a failed attempt puts back their shapes too.

**Cost.** None.

**Test.** `test_a_buffer_that_begins_empty_is_agreed_on` in `python/tests/test_elastic_state.py`.
