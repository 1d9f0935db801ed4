# A lane left its one good partner for the rate that the bad ones had caused

**Showed.** Seed 39545 of `TestLastingSeeds`: a site's only relay was stopped for 95% of the time, and two of the three far relays lost most of what they were sent. No step committed in two minutes.

**Found by** the project's own drawn tests.

**Cause.** A bad partner's losses take the link's rate down to 4 kB/s. A probe would restore it at once, but the starved relay slept through every probe, so it took 15 to 20 s to climb back.
Hosts failed meanwhile and asked for another partner, and the lane went round again. Worse, a link that was being measured anew took each probe that was never sent for one that had swamped it, and fell to a sixth.

**Fix.** Where the link crawls, a new partner is kept for 25 s while its lane loses under 5% (`relay/quest.go`). A probe of which nothing was sent says nothing of a link that has carried work (`rate/probe.go`).

**Tried.** The same faults were run with other luck. The second change alone passed the seed, but 2 such runs of 240 still failed. With the first alone, none of 480 did, and the longest took 78 s. With both it took 30.

**Cost.** On a link of under 28 kB/s, a new partner that takes packets and damages frames, or is cut off from the peer, is left after 25 s. Hosts ask there only every 14 to 60 s.

**Test.** `TestAGoodPartnerIsNotLeftForTheRateThatABadOneCaused`, `TestASoundPartnerIsKeptUntilALinkThatCrawlsCanHaveRecovered`, `TestAProbeThatWasNeverSentDoesNotShrinkALink`.
