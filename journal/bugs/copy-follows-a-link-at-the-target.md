# A link at the target merged two checkpoints

**Showed.** The target had `best -> step-100`, and the source a folder `best`. `step-100` was overwritten, with exit 0.

**Found by** an independent check of disks.

**Cause.** The checks and the renames followed links within the destination.

**Fix.** One plan, made with `Lstat` before any piece and again at the commit, refuses a link where the source has a folder. That goes for the destination's own name too.

**Tried.** Replacing the link, as rsync does, was considered. The folder would no longer keep the other files that were seen through it.

**Cost.** A copy onto a link to a folder must name that folder.

**Test.** `TestALinkWithinTheDestinationIsNotFollowed`.
