# A sender exited with 1 because its reader had ended before saying that all had arrived

- **Found by:** CI, once, on a busy machine. The logs were not kept. It came again in one of 100 runs, ten at a time on two cores.
- **Showed as:** In `test_the_last_sends_outlast_an_outage[one]` west had every message, and east's agent exited with 1, saying "the far end was gone before it had acknowledged the data of closed streams".
  A directed run gives the same: east is cut off just as west reads the last message.
- **Cause:** A reader's stop or reset [stands in for lost acknowledgements](shutdown-hides-a-loss.md), but a closing endpoint did not owe it. It waited at most 2 s for what was in flight,
  and not at all for what was still queued, as when an outage has ended and the way back is not yet known.
- **Fix:** `Shutdown` stays until every stop and reset of a stream that has received bytes is acknowledged, or its writer's process has ended.
  For a writer that has closed a stream which has all arrived, it stays through silence, up to its patience. For any other it stays until that has been silent for 5 s. Giving up is no error.
  The writer judges loss as before, and no message changes in size or timing.
- **Cost:** A reader that ends in an outage may wait for its end, if it has just closed a stream that its writer had closed. It cannot tell whether that writer still waits. With other streams it may take 3 s longer.
- **Limit:** If both directions fail between the last bytes and their acknowledgement, while the writer's stream is still open, and the reader ends in that outage, the writer still reports that they were not acknowledged.
  It sees the same as if they had not arrived, and the reader the same as in any outage with an idle stream.
- **Tests:** `TestAWriterWhoseReaderHadAllReportsNoLoss`, which is drawn, and failed in 32 of 40 draws before; `test_a_sender_hears_that_its_last_send_arrived_as_an_outage_began`, which gave `[1, 0]` before.
  `TestBytesThatTheReaderNeverHadAreReportedAfterAnOutage` and `TestAReaderStaysOnlyForAWriterThatMayBeWaiting` guard the other side.
  `TestAWriterWithAnOpenStreamReportsNoLossIfItsReaderHadAll` shows the limit, and is expected to fail.
- **Set aside:** Staying through silence for every stream. Any endpoint with a stream open would then outstay an outage.
