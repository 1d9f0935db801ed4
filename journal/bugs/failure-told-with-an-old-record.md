# A finished job was called lost at one of two late sites

**Showed.** An independent check (`late_pair`). Two sites were cut off together while the others finished. One got `ErrJobEnded`, and the other often `ErrJobLost`, whose advice is to go back to a checkpoint.

**Cause.** A delegate sums up its site only while it is healthy. One that was stopped by the record that it had just taken went on sending the one before, with the failure beside it. Its neighbour, still in that round, took the round for lost.

**Fix.** It sends the record that it has.

**Cost.** None.

**Test.** `TestSitesThatWereCutOffTogetherAreToldThatTheJobIsFinished`.
