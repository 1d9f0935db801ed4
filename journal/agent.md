# The agent, the forwarder and the bench

No alternatives were built for these; the reasons are arguments, not measurements, unless a number is given.

**Shared memory is a sealed memfd**, sent over the socket. A file in `/dev/shm` outlives a killed rank, can be
opened by name, and can be truncated under the agent, which would die of SIGBUS. A segment stays mapped while
its rank, an open step or the last committed step holds it.

**JSON packets.** A step is a few hundred requests, so a binary format would save nothing worth its cost to
someone writing a client.

**Steps form a chain** that each rank walks at its own pace. With one "current step" for the host, a slow rank
would put its first attempt into its neighbours' second.

**Two wrong guesses**, found by reading the library. I had assumed that `Begin` returns promptly; it waits for
as long as a host is away, which would have kept the agent from answering a rank's timeout. Operations now
queue in the step. And a rank that timed out asked for an abort, which named its own site rather than the one
that never came; hence `timed_out` in the protocol.

**Forwarded sockets have zero linger from the start.** Resetting on error is not enough: when a forwarder is
killed, the kernel closes its sockets cleanly, and a download with no declared length looks complete.

**The bench starts at an agreed wall-clock time**, since hosts leave a barrier up to a wide-area delay apart.
Twelve hosts at six sites, sharing one clock, started within 1.8 ms in each of three iterations. One hash of an
element's index gives every site's input, so checking a sum costs about as much as making one input.
