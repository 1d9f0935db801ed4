# Streams crawled through a starved relay

**Showed.** `starved_relay_crawls`, `starved_relay_seed_1643`.

**Found by** the independent checks before this round.

**Cause.** A lane made up only 10 ms of each 95 ms stop, and so sent a seventh of its pace.

**Fix.** A lane whose machine is stopped twice within 250 ms makes up 100 ms. One stop changes nothing, so healthy machines send no longer bursts.

**Cost.** A starved relay's bursts may overflow a short queue.

**Test.** `TestAStarvedRelayThatIsTheOnlyWayUsesItsLink`, in virtual time.
