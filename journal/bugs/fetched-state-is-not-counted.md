# An elastic job was lost though a site had just fetched all of its state

- **Found by:** an independent check, which lost 4 of 30 jobs just after a fetch. Those runs were not traced.
- **Showed as:** On the stage (`internal/lab/stage`), two sites of two hosts, 90 ms apart, with `MinSites` 1. b1 restarts, a commits alone, and `CatchUp` gives both of b's hosts the state after the last commit.
  If a1 restarts within the next 90 ms, the job ends with `ErrJobLost`. If it restarts later, or if a0 restarts with it, the job goes on.
- **Cause,** by reading: A commit without a site ends its reserve, and what its hosts then fetch is none. a0 learns that b is level only from b's next notice. Before that it finds one part at no member and in no reserve, and a view with no seats ends the job.
- **Fix:** The last members wait for a later word from each site that is catching up. See [short-outage-loses-a-caught-up-site](short-outage-loses-a-caught-up-site.md), which also has the cost and what is left.
- **Test:** `TestAJobOutlivesALastMemberThatLosesAHostAsAnotherSiteCatchesUp`.
