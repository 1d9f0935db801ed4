# Founders believed a mark that was out of date

**Showed.** A site's member is paused, one of its relays has restarted, and the other has slept and keeps a mark that had ended. Founders began a second job, though their own relays named that site.
And they waited for a host that had crashed and been left out, though its job had ended since.

**Found by** an independent reader of the limits.

**Cause.** Other sites' marks were heeded only where a site had none, and the end of a founding only for the sites that its marks name.

**Fix.** A mark says how far its job had come. A site's own settles the matter only if it is of the founding that names the site, and did not end before that naming. Nobody waits for a mark whose founding has ended.

**Cost.** A few bytes in a note. Founders may wait for the idle hosts of a site that gave up its seat without hearing the job's last rounds; another name avoids that.

**Test.** `TestFoundersAreNotMisledByARelayThatSleptThroughASitesReturn`, `TestARunFollowsOneThatEndedWithoutAHostThatHadCrashed`.
