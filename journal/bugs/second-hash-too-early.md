# The second hash of dst could come long before the vote

**Showed.** Suspected from reading, and then reproduced: a bit that flipped in `dst` while a step waited 5 s for a late member's small operation was
committed.

**Found by** the independent checks before this round, as a suspicion.

**Cause.** The second hash begins when the bytes that are missing would take under 0.7 s, which says nothing of when a late member will send them.

**Fix.** When the last result comes, slices that were hashed more than 1.4 s before are hashed once more.

**Cost.** One more pass over those slices, at the end of a step that has been kept waiting.

**Test.** `TestABitFlippedInDstWhileTheStepWaitsForALateMemberAbortsIt` in `internal/host/endpoint`.
