# One job's refused chunks starved another job

**Showed.** A host was sent over 96 MiB for a gather that it had not begun. Another job's sum of 16 bytes then waited until its deadline, while the link was full of chunks that were refused.

**Found by** an independent check of sums.

**Cause.** A refused chunk was sent again every 100 ms. After ten refusals it went behind the others, but among such chunks the oldest step's went first, and were back before any other had a turn.

**Fix.** Those go by when they were last refused, and have a bounded share beside all others. An operation's refused chunks wait while one of them asks, and all follow once that is accepted.

**Cost.** A receiver that is over 96 MiB and ten refusals late gets those chunks up to two round trips later.

**Test.** `TestChunksThatAreAlwaysRefusedStarveNoOther`, `TestChunksForALateReceiverAreNotSentOverAndOver`.

**Open.** An independent check found that each operation backs off by itself. At 100 Mbit/s, 200 MB in 100 early gathers held another job's sum for 58 s, and in one gather for 8 s.
With 40,000 tiny ones the first step took twice as long as on 0.2.0, perhaps from the search of the list of backoffs. `TestChunksOfManyOperationsAreNotSentOverAndOver` is expected to fail.
