# Short streams starved a long one

**Showed.** While 4,000 loops of short streams filled a link, a long stream from the same host delivered nothing in a minute.

**Found by** an independent check of streams.

**Cause.** Each new stream starts at the fair queue's clock with the greatest weight, and short streams hardly advance that clock. A long stream's next chunk is tagged megabytes ahead.

**Fix.** Whatever the priorities, the bulk message that has waited longest goes next once sixteen times its size has overtaken it. So a seventeenth of a queue's bytes leave in order of arrival.

**Cost.** Short streams that fill a link give up that seventeenth.

**Test.** `TestShortStreamsStarveNoLongOne`.

**Not taken.** Advancing the clock by the bytes sent. By reasoning, a wave of new streams would then push it so far that short messages waited behind many rounds of long ones.
