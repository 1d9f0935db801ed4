# A returning site's move of zero counted in DiLoCo's average

**Showed.** With a `delay` of a whole round, one outer step got two thirds of its gradient.

**Found by** an independent check of elastic jobs from Python.

**Cause.** `Exchange` was told that the site would train, and not that it had.

**Fix.** A site counts only if its model has had an iteration since it was the common one. With `keep=0` and a delay of all `inner_steps`, every move but the last is zero by construction, so those settings are refused.

**Turned down, or guessed wrongly.** The first try also dropped the founders' first outer step, which is of no move under such a delay. That changes runs with no fault under Adam or weight decay, so the step stays.

**Cost.** None.

**Followed up.** With two fragments, a run that adds 1 in each of 80 iterations ended at 78.67 after one return. The site had trained one round, and so moved its first fragment by 4 where the others moved it by 8.
That has [a fix of its own](short-moves-count-in-full.md).

**Test.** `test_a_site_that_sends_before_it_has_trained_does_not_count` and `test_settings_that_would_discard_every_iteration_are_refused` in `python/tests/test_diloco_returns.py`.
