# An elastic job is lost if a site's first host restarts as the site is seated

- **Found by:** an independent check of the core, on real processes.
- **Showed as:** Two sites of two hosts, with `MinSites` 2, 160 ms apart. b1 restarts, and b catches up. Within a second, a1 and b0 restart together. In 16 of 30 jobs all get `ErrJobLost`, though a0 and b1 hold every part.
- **Cause,** by reading: The view that seats b is chosen, but b0 dies before it tells b1, which so keeps a reserve and has no seat.
  `mendable` does not count b1, since `reserveSites` leaves out a site that has a seat. `needsRevival` does not count a0, a delegate that is still seated. Both sites are left out, and a view with no seats ends the job.
- **Fix:** `mendable` also counts the reserves at a member whose delegate has gone. `catchUp.peers` already asked those hosts. It only decides whether members wait to be mended, and no rule of voting changes.
- **Test:** `TestAJobOutlivesAFirstHostThatRestartsAsItsSiteIsSeated`. With the fix, all 30 jobs on real processes go on.
