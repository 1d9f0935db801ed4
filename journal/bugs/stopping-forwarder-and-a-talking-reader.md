# A stopping forwarder lost a closed upload whose reader wrote back at once

- **Found by:** an independent check of the operator's tools.
- **How it showed:** A client wrote 3 MB and closed, and its forwarder was stopped. From 0.1 s later the destination wrote a line now and then, and did not read for 10 s. It got 129 kB and a reset, and both forwarders exited with 0.
  With 25 MB, the first line could come at any time: the stopping forwarder gave up the rest, with an error.
- **Cause:** The write to the closed program failed, and that broke the connection. So the stopping forwarder gave its own data only 3 s, and closed the stream without the inquiry from which the far one learns of a stop.
  The far one then dropped what it had acknowledged. Nothing that dropped the data of a broken connection looked for a clean end behind it.
- **Fix:** Two things now hold.
  1. In a stopping forwarder, a program that has ended and gone breaks nothing. What comes for it is dropped, up to the usual 128 MiB, and the stop takes its usual course, with the inquiry.
     Nor is a closed socket written to while its kernel holds data, since that kernel would answer with a reset and discard it.
  2. Each place that gives up after 3 s looks for a clean end, and if there is one the forwarder exits with an error. If the end has yet to cross, the writer's endpoint reports it. This also covers a reader that writes just before the stop.
- **Considered, and not built:** Waiting for the reader when neither forwarder is stopping. A program that writes to one that has gone and never reads would then not be reset, as it is in TCP.
- **Cost:** A forwarder that reset such a program, with a cleanly ended upload unread, now exits with an error where it exited with 0. `TestAWriterThatNeverReadsIsResetOnceTheOtherSideHasGone` had asked for that 0, and now asks for the error.
  Such a connection may take 64 MiB for some seconds, and on a slow link its reset comes up to 20 s later. A stopping forwarder asks the kernel one question for each write to a program.
- **As in TCP:** While its own forwarder is running, a closed program's kernel still discards its unsent data if the other writes in the half second before that is taken into memory. The other gets a reset, and no forwarder sees a clean end.
- **Test:** `internal/run/forward/talking_test.go`, in both directions, with the rest in each of the three places where it can wait.
  `TestAnUploadThatItsClosedWritersKernelDropsIsDeliveredOrReported` shows the kernel's drop, and is expected to fail. It takes up to ten connections, since the forwarder may look just between the close and the write.

## A far forwarder that is killed with acknowledged data

The same check killed a far forwarder that held 10 MB, and the near one later exited with 0. That is as designed, and the manual now says so: the near one may have left before the kill, and the far program gets a reset.
To know more it would have to stay until the far program had read everything.
