# Two foundings that meet after every disk was wiped are both lost

**Found by** [a review of eased tests](../eased-tests.md).

**Showed.** Every disk is wiped while one of two members is cut off, and the other founds the job again. When they meet, both get `ErrJobLost`.

**Cause.** The younger gives way before the older finds that no voter of its own is left.

**Open.** Letting the younger go on would hide that the name has had two histories. Letting the older go on needs a view that nobody can safely choose. Both callers are told, and start from a checkpoint.

**Test.** `TestOfTwoFoundingsThatMeetAfterEveryDiskWasWipedOneGoesOn`.
