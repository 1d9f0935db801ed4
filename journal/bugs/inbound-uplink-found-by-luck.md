# An inbound uplink was missed or overstated in one world of eight

**Showed.** `TestAnUplinkThatIsNarrowOnlyInboundIsFoundByWork` failed with 3 seeds of 24, and any change of a message's size drew them again.

**Found by** running that script in other worlds.

**Cause.** The estimate follows the rate of whole frames. While an uplink overflows, repairs complete those in bunches, so the rate swung between 0 and 2.9 times the uplink. Low readings are passed over, so the estimate drifted up.
By reading, a high one at the step's end could also disprove the limit.

**Fix.** Links cannot carry more than their capacities, which are measured by packets and held steady. The averaged rate, and a limit that no probe has agreed with, are now held to their sum. All of 48 worlds pass.

**Test.** `TestAnInboundUplinkIsFoundInEveryWorld`.
