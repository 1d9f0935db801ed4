# A stopping forwarder dropped an upload that it had acknowledged

**Showed.** A program wrote an upload and closed it while the far forwarder was stopping. The far program got part of it and a reset, and both forwarders exited with 0.
It took an upload of over 64 MiB behind a slow reader, or one that ended just after the forwarder had looked for its end, or a far program that had ended its own output.

**Found by** an independent attempt to break [the fix for a tunnel's end](tunnel-drops-what-was-closed.md). The last cause below was found on reading.

**Cause.** The forwarder decided that it owed nothing while its endpoint went on acknowledging. An endpoint also acknowledged data for a stream that was closed or gone, and that could overtake the reset.
So the sender took all for delivered. And a stopping forwarder refuses new streams, which the near one counted as a loss only if it was stopping too.

**Fix.** The forwarder first shuts its side of the stream, which tells the sender how much has arrived, and only then looks for the end in all of that. Nothing that will not be read is acknowledged.
So an upload is either delivered, or reported lost by its sender.

An independent tester then saw a forwarder report a loss of nothing but its own mark of a clean end (`needless`). That is now forgone if its program wrote nothing. After data it still counts, since the far program gets a reset.

**Cost.** `Conn` gains `CloseRead` and `Forgo`, and *stop* gains a number. At the end a connection may take all of its stream's window into memory. A refused upload that was closed makes the near forwarder exit with an error, however much later.

**Test.** `TestWhatAReaderGaveUpOnIsReportedLost` and `TestBytesThatWereForgoneAreNoLoss` in `internal/host/stream`; `TestAnUploadThatEndsWhileItsFarForwarderFinishesIsNotLostInSilence` and `TestAnUploadThatAStoppingFarForwarderRefusesIsNotLostInSilence`. Also `TestADownloadThatOutlastsItsFarForwarderIsNoLoss`.
