# A site's only lane went round the bad partners, and left the good one

**Showed.** Seeds 107614 and 108166 of `TestLastingSeeds`: three far relays of four damaged every frame, and no step committed in two minutes.

**Found by** the project's own drawn tests.

**Cause.** Each host asks for another partner by itself. A second request, before the lane had moved, passed for the sign that every partner had been tried, so the lane forgot those that had failed.
And a request that came just after a move condemned a partner that no host had tried.

**Fix.** Requests count as one until the lane has had time to move, and a new partner is kept for 3 s.

**Cost.** Each bad partner is left up to 3 s later.

**Test.** `TestManyHostsThatAskAtOnceMoveALaneOnce`.
