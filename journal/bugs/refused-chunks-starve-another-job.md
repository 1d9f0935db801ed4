# One job's refused chunks starved another job

**Showed.** A host was sent over 96 MiB for a gather that it had not begun. Another job's sum of 16 bytes then waited until its deadline, while the link was full of chunks that were refused.

**Found by** an independent check of sums.

**Cause.** A refused chunk was sent again every 100 ms. After ten refusals it went behind the others, but among such chunks the oldest step's went first, and were back before any other had a turn.

**Fix.** Those go by when they were last refused, and have a bounded share beside all others. An operation's refused chunks wait while one of them asks, and all follow once that is accepted.

**Cost.** A receiver that is over 96 MiB and ten refusals late gets those chunks up to two round trips later.

**Test.** `TestChunksThatAreAlwaysRefusedStarveNoOther`, `TestChunksForALateReceiverAreNotSentOverAndOver`.
