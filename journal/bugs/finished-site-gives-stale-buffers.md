# A DiLoCo site that finished early gave every site its old buffers

**Found by** an independent attempt to break [`finish()`](loop-that-is-closed-late.md).

**Showed.** The first site stopped at iteration 50, and the others at 600. All ended with batch norm's statistics of 50, and a loss of 4.45 for 0.011.

**Cause.** A sync took the first member's buffers, whatever it had trained.

**Fix.** It takes those of the first among the members that are furthest on.

**Cost.** None.

**Test.** `test_the_buffers_are_those_of_a_site_that_went_furthest` in `test_diloco_breaks.py`.
