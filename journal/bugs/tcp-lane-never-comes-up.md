# A TCP lane never came up across a round trip of a second

**Showed.** With UDP blocked and a round trip of 1 s, or `lanes: tcp` and 1.2 s, nothing crossed at all.

**Found by** an independent tester.

**Cause.** A TCP lane needs two handshakes in a row, of three round trips each. Its partner was blamed after 5 s and given up after 6, just before the lane would have worked, and so again and again.

**Fix.** A new lane has six times as long to come up as the handshake that paired it took, if that is over 6 s (`partner.GraceAfter`). The first byte now crosses in 22 s at 1 s, and in 30 s at 1.9 s.

**Cost.** A partner that takes over a second to answer a call, and whose lane then never works, is left later: after 24 s if it took 4.

**Test.** `TestATCPLaneComesUpAcrossALongRoundTrip` in `e2e/lab`, `TestANewLaneHasTimeForHandshakesAsSlowAsItsCalls`, `TestAPartnerIsNotBlamedWhileItsLaneMayStillBeOpening`.
