# An idle relay that lost 1% of its packets was sometimes named late

**Showed.** `TestASickRelayIsAvoidedAndNamedUntilItRecovers` failed in 7 worlds of 300: at an idle site of two relays, the relay was not named within 10 s.

**Found by** the simulator, running its scripts in other worlds (`-seed` 10).

**Cause.** Checkups are then its only packets, and too few were lost to be believed.

**Fix.** An idle relay that has lost a packet in the last 2 s pads its checkups with two chunks, not one. 1 world of 600 still fails: at any rate of packets, chance can spare them for some seconds.
Four chunks left none of 300, but such bursts might overflow a slow LAN and so cause what they look for.

**Cost.** About 0.2 MB/s more to each of four nodes, for 2 s after a loss.

**Test.** `TestAnIdleRelayThatHasLostAPacketSendsMoreToMeasureThat`.
