# Two foundings that meet after every disk was wiped are both lost

**Found by** [a review of eased tests](../eased-tests.md).

**Showed.** Every disk is wiped while one of two members is cut off, and the other founds the job again. When they meet, both get `ErrJobLost`.

**Cause.** The younger gives way before the older finds that no voter of its own is left.

**Fix.** If the two share a site, the younger gives the older three seconds to look at its relays. It does not give way to one of several members whose relays have all lost its run, since that can never change them.
The older then ends with `ErrJobLost`, as it would have had there been no other. Its caller is told, and may join the younger.

**Cost.** Beyond the promises' assumptions, a second founding may commit for three seconds more after the two have met.

**Not taken.** Letting the older go on needs a view that nobody can safely choose.

**Test.** `TestOfTwoFoundingsThatMeetAfterEveryDiskWasWipedOneGoesOn` and `TestOfTwoFoundingsOneEndsThoughTheFounderWasKilled`.
