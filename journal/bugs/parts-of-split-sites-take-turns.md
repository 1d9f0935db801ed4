# The parts of two split sites take turns

**Showed.** An independent check split two sites, and ran a stream between each of the four pairs of parts. All moved, but with one relay in a part they waited up to 90 s for a turn, and with two up to 40 s.

**Found by** an independent check.

**Cause.** A relay has one lane to each site, and so reaches one part of it at a time. With more relays the lanes could settle, but a request for another partner also moves a lane that is right, when it is the lane back that is wrong.

**Open.** [Leaving the moving to idle lanes](two-split-sites-meet-slowly.md) did not end it. A relay would need a second lane to a site that has split.

**Test.** `TestEveryPairOfPartsOfTwoSplitSitesKeepsMoving`, which is expected to fail.
