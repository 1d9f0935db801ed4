# A relay that has caught up lacks a run, or its end

**Showed.** Before release, old processes committed beside their successors in two ways.

1. A fixed job on sites of one relay was paused, and the disks were replaced one at a time. A relaunch found no earlier run. The old one woke, and committed 21 steps on real processes.
2. A relay was paused during a relaunch, and ten healthy minutes later still had the old run as open. With one empty disk elsewhere, it let that run go on.

**Found by** an independent check.

**Cause.** Other sites gave a relay only elastic runs and ends, on the guess that a sibling would give it the rest. And a relay pulled only as it started, while founders send an end once.

**Fix.** A relay also pulls every run that seats its site. Relays [compare sums of their ends](../relay-state.md#catching-up) all the time.

**Test.** `TestDisksThatAreReplacedInTurnKeepASleepingRun`, `TestARelayThatSleptThroughARelaunchLearnsOfIt`.
