# An inbound uplink was missed or overstated in one world of eight

**Showed.** `TestAnUplinkThatIsNarrowOnlyInboundIsFoundByWork` failed with 3 seeds of 24, and any change of a message's size drew them again.

**Found by** running that script in other worlds.

**Cause.** The estimate follows the rate of whole frames. While an uplink overflows, repairs complete those in bunches, so the rate swung between 0 and 2.9 times the uplink. Low readings are passed over, so the estimate drifted up.
By reading, a high one at the step's end could also disprove the limit.

**Fix.** Links cannot carry more than their capacities, which are measured by packets and held steady. The averaged rate, and a limit that no probe has agreed with, are now held to their sum. All of 48 worlds pass.

**Again.** It still failed in 16 worlds of 500. Links met the queue before anyone had heard of it, and each took its part for its own capacity. The limit then seemed to explain nothing, and was not told
unless later probes raised the links. Or it was believed at the low rate of whole frames and soon disproved; or the links had drained the queue before it had lasted 150 ms.

**Fix.** If the links' sum falls to 0.7 while all meet a long queue, that sum is the limit, after 75 ms, and it is judged against what they were before. Those 16 worlds pass, and all from 200 to 299.
`larkspur`, `policed`, `gusty` and `crowded` take the same times in the simulator, and `swings` 9.87 s for 9.81 (three steps each).

**Tests.** `TestAnInboundUplinkIsFoundInEveryWorld`, `TestLinksThatFallToTheirPartsTogetherShowAnUplink`.
