# Steps that grew took shared memory without bound

**Showed.** `growing_steps_leak_memory`: an array of 64 MiB that grew by 4 KiB a step held 26 times its size after 16 steps.

**Found by** the independent checks before this round.

**Cause.** Each larger call got a segment of just its size, and none was ever freed.

**Fix.** Before it makes a segment, an arena frees the pages of those that the step has not used, and then leaves an eighth of room to grow. A freed segment is never used again, since a GPU has pinned its old pages.

**Cost.** A step that outgrows the last faults its pages in again.

**Test.** `test_steps_that_grow_give_back_what_they_have_outgrown` in `python/tests/test_agent.py`.
