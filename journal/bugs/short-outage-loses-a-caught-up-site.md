# One restart lost an elastic job if a site that had caught up was out of touch

- **Found by:** an independent check of the core, on real processes.
- **Showed as:** Two sites of two hosts, with `MinSites` 1. b had been left out and had caught up. While it computed, its link was cut or one of its hosts was paused for 4 s, and a1 restarted. Every host got `ErrJobLost` about a second later.
- **Cause:** `survivesWith` counted a site that had missed a commit only if it was heard, with an offer, at that instant. So the last member ended the job with a view that had no seats.
- **Fix:** Such a view is put off (`awaitsOutsider`) until every site that is catching up has spoken for all its hosts, at least `Patience` after the view was first wanted, or for 30 s. If one has the state, the members abdicate as before.
  A first host that is leaving cannot wait. It takes a silent site's last word, if that was of the last commit, and abdicates.
- **Why it is safe:** The wait only delays a view, and one timer ends it, across rounds. To abdicate on an old word leaves the job as the first host's death would. No rule changes of who may revive a job, or from which state.
- **Cost:** While a site is catching up, a true loss is said `Patience` later, or up to 30 s later if a host of that site is silent. Steps may abort with *too few sites* meanwhile. No message changes.
  `Close` at another host than the first may take its whole 5 s meanwhile. If the first closes and ends in a cut, [the other site waits for it](close-in-an-outage-strands-a-site.md).
- **Not done:** Abdicating whenever a site might have the state is a smaller rule. But a site that has caught up [counts its own silent host without limit](caught-up-site-waits-for-a-dead-host.md), so a loss would become a wait for a dead host.
- **Later:** A first host that called `Close` still ended the job if the other site's last word had no offer, as when one of its hosts was paused. With [the table of reports](../custody.md) it abdicates whenever a site is catching up.
- **Tests,** in `stage/membership_caught_up_test.go`: `TestAJobOutlivesAShortOutageOfASiteThatHasCaughtUp`, `TestAJobOutlivesDrawnOutagesOfASiteThatHasCaughtUp` and `TestAJobOutlivesALastMemberThatClosesWhileASiteThatHasCaughtUpIsSilent`.
  Two more check that the wait ends, and that no older state is revived. `TestAJobOutlivesALastMemberThatClosesWhileAHostThatHasCaughtUpIsPaused` has the later case.
