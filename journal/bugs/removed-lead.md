# A relay panicked at a bulletin from a sibling that had just been removed

**Showed.** `removed_lead`.

**Found by** the independent checks before this round.

**Cause.** The sibling was looked up, and the nil used.

**Fix.** Frames from a relay that is not listed are dropped.

**Cost.** None.

**Test.** `TestFramesFromARemovedSiblingAreDropped`.
