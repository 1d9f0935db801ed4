# An elastic job waits for a dead host of a site that has caught up

- **Found by:** drawn faults on the stage (`internal/lab/stage`), while checking [another fix](short-outage-loses-a-caught-up-site.md). It shows without that fix too.
- **Showed as:** Two sites of two hosts. b has caught up and has no seat. b1 dies for good as the last member gives up its seat. All wait, saying that host 1 cannot be heard, though promise 5 has the loss said after 30 s. Starting b1 again ends the wait.
- **Cause:** Once its team has caught up, a delegate lists all its hosts in `inReserve`, however long one has been silent.
- **Fix:** [The report](../custody.md) of a host with no seat came to last 30 s. That [lost jobs to a pause](paused-holder-is-given-up.md), so the loss is now said only if a relay has seen the end. Otherwise the wait names the host, and says what ends it.
- **Test:** `TestALossIsToldIfASiteThatHasCaughtUpLosesAHostForGood`.
