# A closed connection with full buffers is reset after six minutes

**Showed.** An independent check. A program fills a tunnel's buffers and closes, and nothing moves for six minutes, because of an outage or a late reader. The far program gets part of the data and a reset. The writer has gone, and is not told.

**Cause.** Its own kernel gives up on a closed socket's data, as it would on a direct connection. The clean end is behind that data, so the forwarder cannot see that the program has closed.

**Open.** [A forwarder that is finishing](tunnel-drops-what-was-closed.md) takes the rest into memory. One that runs would have to do so for every connection that is blocked, open ones too, and again each time that they filled.
Reading a little every minute should keep the kernel from giving up, but lets a stalled reader cost memory without a bound. That has not been tried.

**Test.** `TestARunningForwarderTakesWhatAProgramsKernelWouldGiveUp`, which is expected to fail.
