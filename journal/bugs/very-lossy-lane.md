# A very lossy lane, or partner, was never left

**Showed.** `very_lossy_lane`, `very_lossy_partner`. Also what was only suspected: a partner that answers and then fails, as one that keeps restarting does, was called again for ever.

**Found by** the independent checks before this round.

**Cause.** Loss counted against a lane only while it delivered a quarter of its capacity. A partner was left only after 6 s down on end, and the search had no memory.

**Fix.** A lane that loses over half of its packets for 4 s, or keeps going down, is avoided for 20 s, and its partner is called last for two minutes (`relay/record.go`). Hosts that reach a peer by no way can ask for the same.

**Cost.** If the link itself is that bad, its lanes change partners every few seconds to no purpose.

**Test.** `TestAVeryLossyLaneIsLeft`, `TestAPartnerThatKeepsRestartingIsLeft`, `TestALaneThatKeepsGoingDownIsAvoidedAndLeavesItsPartner`.
