# A site behind a sole member may not be in after a minute

**Showed** in 6 of 500 [drawn runs](../returning.md), and [on links of 30 kB/s](../catching-up.md). No result is wrong.

**Found by** the simulator.

**Cause.** A sole member's steps need no link, so its results pile up faster than any fetch. It pauses only once the site has the state and is timed replaying.

A trace showed a second cause. Up to 64 results are fetched at once, so on a slow link none may be whole for many seconds. The members took that for a site that had stopped, and ran on: one lapse of 8 s added 350 commits to the 70 that it lacked.

**Fix.** The pause lasts while pieces come to any of the site's hosts. And if the members would pause for over 10 s ([now 30 s](state-given-up-too-readily.md)), for results that are over twice the state's size, the site gives up its state once for a newer one.
The members commit one step, to keep that, and pause while it is fetched. The test's site is in after 7 s.

**Not tried.** Pausing for the first fetch too. Its pace is known only once it has stopped giving way to the members' steps.

**Cost.** Such a site's caller is excluded once more, and loads two states. Only the site's first host weighs the two. No message has a new field: a plain host now uses `outrun` to say that pieces are coming.

**Test.** `TestASiteGetsInBehindASoleMemberOnAVerySlowLink`.
