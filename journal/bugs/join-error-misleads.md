# Join did not say what differed

**Showed.** `join_error_misleads`: another codec was reported as another number of ranks, and if only some hosts had `MinSites` all waited for ever.

**Cause.** An elastic job hashed the codec with the rest, and each kind of job dropped the other's messages as malformed.

**Fix.** The codec is kept apart. A neighbour that runs the other kind of job for longer than closing takes is an error at both ends.

**Cost.** That error comes after 6.5 s. As with any other setting, it also comes if a neighbour takes longer than that to close an earlier job of the same name.

**Test.** `TestJoinSaysWhatDiffers`.
