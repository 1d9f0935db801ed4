# No elastic job was founded while any site was down

**Showed.** `unlisted_site_down`: `Join` waited for a site that the job did not list. `fewer`: it waited for an idle site whose relays had restarted since it was in a run of that name, though that run had closed.

**Found by** an independent attempt to break [the fix of a second job behind a partition](second-job-behind-a-partition.md).

**Cause.** A site that cannot be reached may run the job, and founders had no way to know that it does not. The first site to close a run left a mark that named the others.

**Fix.** Founders go on without such a site if no mark names it, and one of two things is known. Either the marks leave a whole trail from their own site, which does not lead there.
Or half of their own relays have run since before that site went, and its last row had no seat in a job of that name. The last member of a run tells the relays of every site that was in it that it has ended.

**Cost.** A row is up to 10 bytes longer. The founding comes after 30 s, in which a site that is only slow to come back is heard.
Founders still wait for a site that had a seat when the last run of that name crashed, for which another name will do; and [if their relays have all started since it went](../limits.md#beyond-any-fix).
One at a site of one relay [needs some other site](relays-forget-a-successor.md).

**Test.** `TestAJobIsFoundedWhileAnUnlistedSiteIsDown`, `TestARunFollowsOneThatWentOnWithoutASiteThatIsStillDown`, `TestNoJobIsFoundedWithoutASiteThatMayRunIt`, `TestARunOnFewerSitesFollowsOneThatClosed`;
simulator, `TestAJobIsFoundedWithoutASiteThatHasLostPower`. The first once had the site down before any relay started, which is the case that must wait.
