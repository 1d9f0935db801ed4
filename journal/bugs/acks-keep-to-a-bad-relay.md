# Acknowledgements never left a relay that lost them

**Showed.** `damaging_relay`, `acks_keep_to_a_bad_relay`.

**Found by** the independent checks before this round.

**Cause.** A post tried another way only after unanswered hellos, and any packet from the peer cleared those. That says nothing of the way to it.

**Fix.** Scouts follow posts, and a way that loses them is left: see [the rack](rack-cuts-off-its-site.md). A scout's *turn* picks other lanes at third sites, and one that is marked *elsewhere* has a lane change its partner.
Scouts alone were not enough: an independent check damaged only long frames, or four frames in five, and scouts got through. So a way also gets strikes for what it loses while the peer answers, and is suspended (`ways/strike.go`). Those cases now pass.

**Cost.** As for the rack. Where the bad relay is the far end of a site's only lane, leaving it takes 5 to 30 s. With one bad relay among chains of 16, 8 and 4, that check still saw a tenth of the rate after a minute.

**Test.** `TestAllTrafficLeavesARelayThatDamagesEverything`, `TestAWayThatPassesScoutsAndLosesChunksIsLeft`, `TestAWayThatWasLostIsUsedAgain`, `TestTablesAndPlansGoRoundARelayThatDamagesThem`.
