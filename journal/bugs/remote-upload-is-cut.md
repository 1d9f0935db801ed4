# A stopping forwarder cut an upload from another machine, and exited with 0

**Showed.** A program on another machine writes to a tunnel and closes, over a link that is slow or drops packets for a second. The forwarder gets SIGTERM. The far program gets a prefix and a reset, and the writer's side sees no error.

**Found by** an independent attempt to break [an earlier fix](refused-upload-is-dropped.md).

**Cause.** A gap of half a second, or 3 s of waiting in all, was taken to show that a program had not ended. That holds only on loopback.

**Fix.** Such a program is read for up to 30 s, and to cut it off then is an error.

The first form spared one whose kernel answered keep-alives and sent nothing for 3 s. An independent attempt to break that showed that a kernel does just so after an outage, while it waits to send again.
Now only a destination is spared: those are usually elsewhere, with idle connections, and the client that asked sees the reset.

An independent tester then showed the same loss when the *far* forwarder stops, alone or as well. Now the near one counts every break of such a client's connection before its end,
a keep-alive's timeout included, unless the client's side broke it while the near one was running.

**Cost.** A stop takes 3 s more beside an idle destination. Beside any open client on another machine, or a destination that keeps sending, does not read or is off, it takes 30 s and fails, though nothing may have been lost.
If a destination ever refuses or resets an open client on another machine, the near forwarder, or its agent, exits with an error when it stops.

**Test.** `internal/run/forward/drain_test.go` and `cut_test.go`.

**Still open:** that needless error. `TestAnIdleClientOnAnotherMachineIsNoLoss` is expected to fail. Answered keep-alives would show that a client is idle only once they had outlasted its kernel's longest wait to send again, which is two minutes on Linux.
