# An elastic job is lost though a site has just fetched all of its state

- **Found by:** an independent check, which lost 4 of 30 jobs just after a fetch. Those runs were not traced.
- **Showed as:** On the root package's stage, two sites of two hosts, 90 ms apart, with `MinSites` 1. b1 restarts, a commits alone, and `CatchUp` gives both of b's hosts the state after the last commit.
  If a1 restarts within the next 90 ms, the job ends with `ErrJobLost`. If it restarts later, or if a0 restarts with it, the job goes on.
- **Cause,** by reading: A commit without a site ends its reserve, and what its hosts then fetch is none. a0 learns that b is level only from b's next notice. Before that it finds one part at no member and in no reserve, and a view with no seats ends the job.
- **Open:** Promise 5 describes this loss, but live hosts hold every commit. No fix has been tried. The last member would have to wait, before it gives up, for a word from each site that is fetching, written after that site has heard of the trouble. That changes when every loss is said.
- **Test:** `TestAJobOutlivesALastMemberThatLosesAHostAsAnotherSiteCatchesUp` is expected to fail.
