# A forwarder dropped a writer's data past its own limit

- **Found by:** CI.
- **Showed as:** After the far forwarder had stopped, a program that never read wrote over 2 GiB with no error. The manual promises a reset at 128 MiB.
- **Cause:** The limit broke the connection, but did not end the dropping. The reset then waited some 6 s for the program to read its last data, so the amount dropped followed the writer's speed. The test passed on a machine that wrote under about 340 MB/s.
- **Fix:** The dropping ends at the limit. The program's writes then block until the reset.
- **Cost:** A program that writes over 128 MiB after a stop, and only then reads, is always reset.
- **Test:** `TestAWriterThatNeverReadsIsResetOnceTheOtherSideHasGone`, unchanged. It failed three times of three before the fix.

## Still open: what is dropped up to the limit

The program's writes succeed for up to 128 MiB, though nothing will carry them. It is then reset, and its forwarder exits with an error. This happens only while data with a clean end behind it waits for that program.
`TestAWriterThatNeverReadsIsSoonResetOnceTheOtherForwarderHasStopped` is expected to fail.

| Attempt, for when only the far forwarder has stopped | What came of it |
| --- | --- |
| Drop nothing, and let the writes block | The writer that never reads is never reset: its test hung |
| Reset a program that writes while it blocks delivery | A slow reader lost the end of a finished upload, after about 300 kB of 524, and so did one that writes before it reads |

A program that writes 64 MiB and then reads looks like one that never reads, until it does. TCP can fail a write only by a reset, which discards what the first is owed.
`TestAProgramThatWritesBeforeItReadsGetsAllThatAStoppedForwarderHadSent` is that first program, so the two tests cannot both pass while it is owed more than its kernel holds. A lower limit would only move the line, and lose more uploads.
