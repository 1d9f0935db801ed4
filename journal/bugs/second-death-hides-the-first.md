# A stream never ended if its far process's successor ended too

**Showed.** A process was killed under an open stream, and its successor died a moment after it had started. The relays saw both deaths, and the reader still waited a minute later. So it did if it was paused while the successor ran.

**Found by** an independent tester of the core.

**Cause.** A relay kept [one ending](killed-forwarder-never-resets.md) for each host, and forgot even that once the host ran again. A far host looks for the process that it last met.

**Fix.** A relay keeps a host's first and last eight endings of the last half hour. Those after which the host ran again leave the row, and come back to it when any relay sees that host end again.

**Cost.** Up to 96 bytes in its site's row, in place of 6, for a host that has ended many times.

**Test.** `TestALaterEndingOfAHostHidesNoEarlierOne` and `TestAnEndingIsReportedAgainOnlyWhenItsHostEndsAgain` in `internal/relay`.
