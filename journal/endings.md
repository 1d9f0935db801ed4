# Endings, and checks on the table

Three decisions. **`braid forward` sends a clean end as a record of its own, and takes anything else for a reset**,
because then no lost error can make a cut transfer look whole. **A closed stream has no time limit**, because a slow
reader cannot be told from one that will never read. **Rows and plans are sealed by their author and passed on as they
came**, because a relay that encodes them again would seal its own damage.

## Forwarding

A review found that 10, 3 and 0 of 40 cut uploads, in three runs, reached the server as a clean end. Linux reports a reset
once, to the first call that asks. If the forwarder's write was told, its read gave EOF, and that was passed on as a half-close.
Now an EOF is believed only once the write in progress has returned: `ECONNRESET` there means a cut, and `EPIPE` that the end came first.

`TestForwardingLooksLikeDirectTCP` plays every script of up to five moves (write, read, half-close, close or reset, by
either end) on a direct connection and through a tunnel. In step, both programs must see exactly what they see directly.
In haste, and behind full buffers, they must get what TCP promises, and the direct connection is held to the same rules.
On the old forwarder every part of it failed, with scripts of up to four moves.

| What was wrong | Found by | Now |
| --- | --- | --- |
| A reset became a clean end, even in `client floods; server resets` | the review, and the test | as above |
| A reset after a half-close was not passed on until the other program wrote | the test | the socket's state is watched after its EOF |
| A failure in one direction threw away the other's data, such as a server's answer to an upload that it refuses | reading; now tested | the data goes first, and then the reset |
| After a clean end the socket was left to the kernel, which drops an orphan whose reader is slow | reading | it stays open until all is acknowledged |

A reset that waits behind data would never reach a program that only writes. So once a connection is broken, data
that does not move for 3 s is dropped. TCP drops it at once.

Not built: aborting the stream for a reset, as before, which is simpler but overtakes the data; and raw system calls
under one lock, which need no waking twice a second while blocked, but are not portable.

## Closed streams

A closed stream was aborted after five minutes with no message. A reader that paused for six got 0 of 1,048,576 bytes.
Asking whether the far *host* still answers would have saved that reader, but not one that is cut off for as long, and a
cut may only cost time. The same timer reset a stream whose dial had succeeded, if the listener was cut off just then.

Now a closed stream ends when it is delivered, when the far end closes or restarts, or when that host leaves the cluster
file. A half-open one expires only in a backlog that is half full of them. The price is that data for a host that is dead
and still listed stays in the send pool, as an open stream's always did.

## Rows and plans

Three hangs began with a figure that a faulty relay had damaged. A check on each frame would not have been enough: a lead
decodes rows, holds them and encodes them again. So each keeps its sealed bytes. CRC-32C catches every flipped bit,
and costs 12 bytes a row, with the age's own block.

A frame with one bad row is dropped whole, since the next comes within 500 ms. That alone would have been a trap: a dead
site's row is never replaced, so if it went bad in a lead's memory, every table from that lead would be rejected for ever.
A lead checks the rows that it holds before it sends them. What a relay damages in its *own* figures, before sealing, is still believed.
