# Join did not say what differed

**Showed.** `join_error_misleads`: another codec was reported as another number of ranks, and if only some hosts had `MinSites` all waited for ever.

**Found by** the independent checks before this round.

**Cause.** An elastic job hashed the codec with the rest, and each kind of job dropped the other's messages as malformed.

**Fix.** The codec is kept apart. A neighbour that is joining the other kind of job is an error at both ends.
At first one that was *running* the other kind was too. An independent check showed that this may be an earlier job that is yet to close, so it is waited for, and named if `Join` gives up.

**Cost.** The error comes after 6.5 s. A host that is started with the wrong kind beside a running job is told only when its `Join` gives up.

**Test.** `TestJoinSaysWhatDiffers`, `TestAJobOfTheOtherKindMayFollowOneThatClosesLate`.
