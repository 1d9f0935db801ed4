# Behind a policer for each flow, TCP's turn could go on without end

**Showed.** `TestLanesUseManyPortsWhereEachFlowIsLimited` failed in CI, and then in 2 runs of 87. The lanes were still on TCP, and no way had been chosen. Data moved throughout.

**Found by** CI.

**Cause.** [A turn's time](../firewalls.md#policers) counts only while the link is full, or TCP is three times as fast as few ports were. The work offered about 1.1 MB/s, and few ports had measured up to 0.37.
That was at first only inferred. It was then seen, by logging the lead's state twice a second in runs of that test, twelve at once on a busy machine.
In both runs that failed, few ports had peaked at 0.38 MB/s, and TCP carried 0.6 to 1.1 for half a minute or more, of which about a second counted.

| threshold | runs | failed | TCP's longest turns, s |
| --- | --- | --- | --- |
| three times few ports | 96 | 2 | 52, 37, 31 |
| what many ports needed | 192 | 0 | 6.5, 4.5, 4.5 (of the 96 runs that were logged) |

**Fix.** Once many ports have won, TCP's turn counts from the rate that they needed.

**Cost.** None is known.

**Test.** `TestTCPsTurnEndsOnceManyPortsHaveWon`.
