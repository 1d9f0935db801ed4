# A closed connection with full buffers was reset after six minutes

**Showed.** A program fills a tunnel's buffers and closes, and nothing moves for six minutes, because of an outage or a late reader. The far program got part of the data and a reset. The writer had gone, and was not told.

**Found by** an independent attempt to break [the fix for a tunnel's end](tunnel-drops-what-was-closed.md).

**Cause.** Its own kernel gives up on a closed socket's data, as it would on a direct connection. The clean end is behind that data, so nothing on the connection shows that the program has closed.

**Fix.** While a connection is blocked, the forwarder asks the kernel about the program's own socket. If no process holds that any more, it takes the rest into memory.
It cannot ask about a program on another machine. An independent reader refuted that nothing could be done for that: the forwarder now takes a quarter of its own buffer every minute, which keeps that kernel from giving up.
On real processes, with the programs in another network namespace and a stall of nine minutes, all of eight uploads and downloads arrived whole. Without it none did.

**Cost.** One netlink question every half second for each blocked connection, and up to 1 GiB in all. The agent's unit allows `AF_NETLINK`. Programs elsewhere that are only blocked may fill half of that, [which is the limit](../limits.md#beyond-any-fix).

**Test.** `TestARunningForwarderTakesWhatAProgramsKernelWouldGiveUp`, `TestSipsKeepAClosedSocketAliveUntilAllOfItIsTaken`.
