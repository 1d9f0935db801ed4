# A site that returns cannot tell two loops with one number apart

**Showed.** Each epoch had two loops over `attempts(epoch=epoch)`, and left the first with `break`. A site that returned during the second trained once in the first, and then counted its batches from there.
Its gradients counted, and every site ended with no error. Two unnumbered loops with one end did the same, if the state did not change between them.

**Found by** an independent tester of the clients.

**Cause.** A second call with the same number went on with that epoch, so the state said only where each number began. Nothing was passed over inside one.

**Fix.** Every site refuses a call with the number, or else the end, of a loop that was left early. See [epochs](../epochs.md).

**Cost.** A script that calls again only to go on with its loop, after an exception or at every iteration, makes the same calls and is refused too. It must stay inside one loop.

**Test.** `test_two_loops_with_one_name_are_refused_at_every_site` and `test_a_site_that_returns_gives_no_gradient_in_a_loop_that_the_others_have_left` in `python/tests/test_elastic_numbered_ends.py`.
