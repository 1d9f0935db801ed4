# A stream that was closed with bytes unread looked like a clean end to its writer

**Showed.** A program wrote 1 MB, half-closed and read to the end. The far program read 100 bytes and closed. Every call succeeded, and the read gave `io.EOF`. TCP gives a reset.

**Found by** an independent check of streams and collectives.

**Cause.** `Close` sent a stop and a clean end. The stop failed only later writes, and did not say how much had been read.

**Fix.** A closed stream's stop and its end both say how many bytes were read. If more were written, the writer reads all that was sent to it, and then `ErrReset`.
So an end that the far `Close` made is clean only if all that was written had been read. The simulator's judge now demands that.

**Rejected.** Going by the chunks that the writer still holds: a stop can overtake acknowledgements, and bytes can arrive and go unread. Putting the count in the stop alone: the end can overtake it.
Holding the end until the stop is acknowledged: that adds a round trip to most streams.

**Limit.** A writer that has itself closed, or has already read the end of a half-close, has no call left that could fail. As with TCP, only an answer is proof.

**Cost.** Eight bytes in two messages, in protocol 3. A far end of protocol 2 does not send them.

**Test.** `TestACloseIsACleanEndOnlyIfAllWasRead`, with 200 drawn sizes and links.
