# A forwarder's test sometimes takes nearly three minutes

- **Found by:** an independent check under load, of `TestAWriterThatNeverReadsIsResetOnceTheOtherSideHasGone/closed`.
- **Cause:** The server's `Endpoint.Shutdown` stays until the client has acknowledged its receipt. The test's link passes 200 kB a second, and is still carrying what was queued before the stop.
  In 30 runs at once, with the race detector and 18 busy loops on six cores, all passed. They took 17 to 164 s, in step with the 2 to 28 MB that crossed the busiest connection. Which queue holds that much was not traced.
- **Left as it is:** That wait has no bearing on the result, and the test sets no limit on it. The client has stopped writing by then.
