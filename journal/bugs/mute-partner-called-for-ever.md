# A partner that took calls and answered no ping was called first for ever

**Showed.** Seed 359 of `TestLastingSeeds`: two relays of three lost 95% of what they sent, and both lanes of a neighbour kept to them.

**Found by** the project's own drawn tests.

**Cause.** A partner was blamed only when its lane kept going down. One whose lane never came up was given up, and then called first again. That became likely once [such a lane pinged more seldom](slow-link-with-a-very-deep-buffer.md).

**Fix.** A partner that answers no ping for 5 s after pairing is blamed too.

**Cost.** None.

**Test.** `TestAPartnerThatTakesCallsAndAnswersNoPingIsCalledLast`.
