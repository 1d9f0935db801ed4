# A script that added to `elastic.iteration` was in the wrong epoch

**Showed** with `attempts(elastic.iteration + steps)` in a loop over epochs. A site that returned just as one began, or lacked the checkpoint of a resumed run, gave the members' end from an earlier epoch.
Its gradients counted, with that epoch's data. A script that rounded the iteration up did so whenever it returned. A host without its site's checkpoint passed over every epoch.

**Found by** reading, by the author of [an earlier fix](breaks-before-the-checkpoint.md).

**Cause.** After the first epoch that was passed over, `elastic.iteration` had jumped to the members' present one. The members' scripts had seen another number at that point.

**Fix.** Between two calls a script sees what they saw: after an epoch that is passed over, `elastic.iteration` is that epoch's end. So it makes the same calls, one for each epoch.
The state is further on, and a checkpoint of both would be wrong. So a script that reads the one and saves the other there raises, in either order, even if it has looked at `passed_over`.

**Tried.** To refuse a site that skips one of the members' ends needs those from before the checkpoint, which nobody has. It would also stop a loop that takes its epoch from the iteration, which is right.

**Cost.** A script that looked at `passed_over`, and saved a checkpoint with its iteration all the same, now stops at that site. [One case is left.](ends-added-after-a-break.md)

**Test.** `python/tests/test_elastic_relative_ends.py`. That each call forgets the last `break` that it passed over (586306c) has none.
