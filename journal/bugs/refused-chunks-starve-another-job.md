# One job's refused chunks starved another job

**Showed.** A host was sent over 96 MiB for a gather that it had not begun. Another job's sum of 16 bytes then waited until its deadline, while the link was full of chunks that were refused.

**Found by** an independent check of sums.

**Cause.** A refused chunk was sent again every 100 ms. After ten refusals it went behind the others, but among such chunks the oldest step's went first, and were back before any other had a turn.

**Fix.** Those go by when they were last refused, and have a bounded share beside all others. An operation's refused chunks wait while one of them asks, and all follow once that is accepted.

**Cost.** A receiver that is over 96 MiB and ten refusals late gets those chunks up to two round trips later.

**Test.** `TestChunksThatAreAlwaysRefusedStarveNoOther`, `TestChunksForALateReceiverAreNotSentOverAndOver`.

**Again.** An independent check found that each operation backed off by itself, after ten refusals of its own. At 100 Mbit/s, 200 MB in 100 early gathers held another job's sum for 58 s, and in one gather for 8 s.
With 40,000 tiny ones the first step took twice as long as on 0.2.0.

**Second fix.** The sender no longer guesses. A receiver that is full defers a chunk, and asks for it by its packet's number when the operation begins, when it never can, or when memory comes free.
So a chunk that cannot be taken crosses once, and then costs nothing. Backoffs remain for other refusals and for peers of protocol 2, and are found in a map.
The 8 s had [another cause](large-step-starves-another-job.md). On real processes the slowest sum now takes 0.2 s beside the 100 gathers, and 0.9 s beside 40,000 of 3 kB, where 0.2.0 aborted a step.

**Cost.** Protocol 3 has a new packet, *want*, and a third answer in an acknowledgement. A receiver keeps up to a million tickets, and refuses beyond that.

**Test.** `TestChunksOfManyOperationsAreNotSentOverAndOver`, `TestALateReceiverAsksForMoreAsMemoryComesFree`, `TestNoChunkWaitsForAnOperationThatWillNeverBegin`, `TestShareSeeds`.

**Set aside.** One budget of tries for each peer: with 4,000 groups, the one that is wanted would wait minutes for its turn.
Asking by the operation's name: the sender would have to remember each request, in case it had overtaken the refusal.
