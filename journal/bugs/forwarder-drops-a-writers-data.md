# A forwarder dropped a writer's data without end

- **Found by:** an independent check of [an earlier fix](stopped-forwarder-loses-an-upload.md), which caused it. It was never released.
- **How it showed:** A server wrote 1 MB and closed, or its agent was killed. Its client, which never read, wrote 750 MB with no error.
- **Cause:** Any failed write to the stream was taken for a far forwarder's stop. The forwarder then waited for the client to read, and emptied its socket meanwhile.
- **Fix:** Writes are dropped only if a forwarder is stopping. The far one shows that by asking after the program, as it does before it cuts any.
  Even then, 128 MiB of dropped writes break the connection, and the forwarder exits with an error.
- **Considered, and not built:** A time limit would cut a busy reader's upload. A mark after the clean end would be data that a stopping forwarder owes.
- **Cost:** A program that writes over 128 MiB after a stop, and pauses its reading for 3 s, is reset. One that writes slowly and never reads is reset only at that limit.
- **Test:** `TestAWriterThatNeverReadsIsResetOnceTheOtherSideHasGone`.
