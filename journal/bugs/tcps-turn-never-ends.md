# Behind a policer for each flow, TCP's turn could go on without end

**Showed.** `TestLanesUseManyPortsWhereEachFlowIsLimited` failed in CI, and then in 2 runs of 87. The lanes were still on TCP, and no way had been chosen. Data moved throughout.

**Found by** CI.

**Cause.** [A turn's time](../firewalls.md#policers) counts only while the link is full, or TCP is three times as fast as few ports were. The work offered about 1.1 MB/s, and few ports had measured up to 0.37.
That is inferred from the peaks of runs that passed; the state of one that failed was not seen.

**Fix.** Once many ports have won, TCP's turn counts from the rate that they needed. Nobody else has tried to break that.

**Cost.** None is known.

**Test.** `TestTCPsTurnEndsOnceManyPortsHaveWon`.
