# A stopped forwarder lost a finished upload, and both forwarders exited with 0

- **Found by:** an independent check of the operator's tools.
- **How it showed:** A client wrote 3 MB and closed, and its forwarder was stopped. The destination wrote a line each second, and was busy for 9 s. It got 129 kB and a reset.
- **Cause:** The far endpoint had all the data, so the near one left. The destination's next line then failed on the stream. That counted as breaking both directions, and a broken connection's data waits only 3 s.
- **Fix:** A stream that takes no more breaks only that direction. The forwarder reads ahead to see how the other ends. If it ends cleanly, the reader may take as long as it likes, and what it writes meanwhile is dropped. Otherwise the connection is broken, as before.
- **Cost:** Up to 64 MiB for such a connection, until it is read. A program that never reads what is waiting for it is no longer reset.
- **Test:** `TestASlowReaderThatWritesGetsAllThatAStoppedForwarderHadSent`, in both directions. On real processes all 3 MB now arrive, after a close or a half-close, and with a pause or a steady slow reader.
