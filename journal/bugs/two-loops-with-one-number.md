# A site that returns cannot tell two loops with one number apart

**Showed.** Each epoch had two loops over `attempts(epoch=epoch)`, and left the first with `break`. A site that returned during the second trained once in the first, and then counted its batches from there.
Its gradients counted, and every site ended with no error.

**Found by** an independent tester of the clients.

**Cause.** A second call with the same number goes on with that epoch, so the state says only where each number began. Nothing is passed over inside one.

**Open.** No fix was tried. Counting the calls would not do, as a script may call again only to go on with its loop, after an exception or at every iteration.
Stopping a site that returns after a second call would stop those scripts too. A number for each loop rules it out.

**Test.** `test_a_site_that_returns_gives_no_gradient_in_a_loop_that_the_others_have_left` in `python/tests/test_elastic_numbered_ends.py`.
