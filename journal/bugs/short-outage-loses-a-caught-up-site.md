# One restart lost an elastic job if a site that had caught up was out of touch

- **Found by:** an independent check of the core, on real processes.
- **Showed as:** Two sites of two hosts, with `MinSites` 1. b had been left out and had caught up. While it computed, its link was cut or one of its hosts was paused for 4 s, and a1 restarted. Every host got `ErrJobLost` about a second later.
- **Cause:** `survivesWith` counted a site that had missed a commit only if it was heard, with an offer, at that instant. So the last member ended the job with a view that had no seats.
- **Test:** `TestAJobOutlivesAShortOutageOfASiteThatHasCaughtUp` is expected to fail.
