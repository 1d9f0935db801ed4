# DiLoCo was silent about a `break`, and about a schedule that began again

**Showed.** After a `break` each site kept its own model. Without `schedule=`, a returning site trained at the rate of iteration 0, and counted.

**Found by** an independent reading of the manual.

**Cause.** Only the manual said so.

**Fix.** When a loop is left, the model becomes the common one, so sites that leave in one round have the same bits. That needs no other site. The site's own model is set aside: `state_dict()` holds it, a later loop goes on with it, and the log says so.
A site that has jumped [compares its schedulers with the others'](diloco-rates-after-a-jump.md), and stops before its training counts.

**Tried.** Only logging that the model was the site's own. Then ending the process with status 1, after it had saved. A reader saw that torchrun would kill a rank that was still saving, and might run the whole script again.

**Turned down.** A generator cannot tell `break` from an exception, nor raise to a loop that has left it. A last sync there would hold a failing site for a round. Refusing to save the model afterwards could lose it.

**Cost.** The model after a `break` lacks the iterations that were not yet synced. One more copy of each rank's shards from then on. A script that changes weights between two loops over one `iterations()` is refused. One that only calls `next()` leaves no loop, and keeps its own model.

**Left.** With a grace, a site that is rounds late gets `JobLostError` if all the members break and end, since its results end with them. To wait for it they would need closing steps, which would hold a failing site too. Without a grace a slow site ends with their model.

**Replaced.** What is said here of `break` gave three wrong answers, and [has been undone](loop-that-is-closed-late.md).

**Test.** `test_diloco_breaks.py`, and `test_a_site_whose_schedule_begins_again_stops_before_it_counts` in `test_diloco_returns.py`.
