# A replaced process goes on if the relays have forgotten its successor

**Showed.** An independent reader, of [what relays remember](spare-beyond-a-split-lan.md). A process is cut off and replaced. Then its successor is cut off too, or ends, and the relays restart. The old process comes back, and commits:
as the sole member of its elastic job, beside or after the successor's founding; or in a fixed job, from its own past, if every other host has restarted too.
A sole member needs half of its relays to have forgotten, and a fixed job's host only the first that answers. Where they forgot *before* the successor began, and its clock was behind, the old process may also take its mark for an earlier one.

**Cause.** A relay with no mark counts as one that knows of no successor.

**Open.** The old process can see that a relay has a new life, and could count only those that it knew, as half of the members do. With no other member to vouch for new lives, it would then have to give the job up whenever most of its relays restart together, or the only one.
A failed relay would no longer only delay, and that loss would be far more common than this, so it was not done. A site of many relays could be held to the strict rule at little cost, and that is the next thing to try.

**Test.** `TestAReplacedSoleMemberWhoseRelaysHaveForgottenCommitsNothing`, `TestAnOldProcessOfAFixedJobWhoseRelaysHaveForgottenCommitsNothing`.
