# A site behind a sole member may not be in after a minute

**Showed** in 6 of 500 [drawn runs](../returning.md), and [on links of 30 kB/s](../catching-up.md). No result is wrong.

**Found by** the simulator.

**Cause.** A sole member's steps need no link, so its results pile up faster than any fetch. It pauses only once the site has the state and is timed replaying.

**Open.** No fix has been tried. Pausing for the state itself needs the hosts to report its progress.

**Test.** `TestASiteGetsInBehindASoleMemberOnAVerySlowLink`, which is expected to fail.
