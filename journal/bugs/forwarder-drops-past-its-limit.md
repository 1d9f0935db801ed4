# A forwarder dropped a writer's data past its own limit

- **Found by:** CI.
- **Showed as:** After the far forwarder had stopped, a program that never read wrote over 2 GiB with no error. The manual promises a reset at 128 MiB.
- **Cause:** The limit broke the connection, but did not end the dropping. The reset then waited some 6 s for the program to read its last data, so the amount dropped followed the writer's speed. The test passed on a machine that wrote under about 340 MB/s.
- **Fix:** The dropping ends at the limit. The program's writes then block until the reset.
- **Cost:** A program that writes over 128 MiB after a stop, and only then reads, is always reset.
- **Test:** `TestAWriterThatNeverReadsIsResetOnceTheOtherSideHasGone`, unchanged. It failed three times of three before the fix.
