# A tunnel dropped what a program had written and closed, and waited for what it had not

**Showed.** An independent check of [the end of an agent](agent-ends-too-soon.md). A connection that was opened, written and closed in an outage was dropped after a minute,
and so were those in a listener's backlog at the end; the agent exited with 0. A forwarder that was told to stop waited half an hour for a connection that kept writing, or that was open to an absent host.

**Found by** an independent check.

**Cause.** A closed program's kernel forgets the connection, and answers a keep-alive with a reset, which was taken for the program's giving up. The listener closed after a set time.
Each read of a last connection renewed its patience. `Finish` did not know what its connections had lost.

**Fix.** A clean end is remembered, and such a connection waits with its bytes. The backlog is counted and accepted. Waits for a program that has not ended add up to 3 s.
What cannot be delivered, as to a host whose process has ended, makes `Finish` fail at once.
A second check showed that a kernel also gives up on a closed socket's unsent data, after six minutes. So a forwarder that is finishing and cannot send takes that into memory.
A third found the same loss at the far end, whose forwarder dropped a finished upload that its program was slow to read. It now looks ahead for the clean end, and waits if that is there.
Otherwise it resets the stream so that a sender with bytes under way reports them lost. The first form of this took the stream's end for the clean one, and left the reset to the endpoint; a fourth check broke both, and wrote their mends.
A fifth found that [what was acknowledged after the look was still lost](acknowledged-and-then-dropped.md).

**Cost.** A closed connection with bytes holds its place until its far host starts. `Stats` gains `Awaited`, and `Conn` gains `Abandon`.
At the end a blocked connection may take up to 64 MiB. [Before the end, that case has a fix of its own.](closed-socket-outlasts-its-kernel.md)

**Test.** Those in `internal/run/apitest/finish_linux_test.go`.
