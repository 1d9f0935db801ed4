# Some sites never got a plan

**Showed.** `plans_starve`, both cases; seeds 204647, 226988, 448533, 482642, 655820 and 2014280.

**Found by** the independent checks before this round.

**Cause.** A slow link took only the first copies of each plan, which were always the same sites'. And a link that was believed slow was never probed at rest.

**Fix.** Each site has its turn at being first. Such a link is probed every 20 s.

**Cost.** 24 kB every 20 s on an idle link of under 120 kB/s.

**Test.** `TestEverySiteBehindASlowLinkGetsPlans`, `TestALinkThatRecoversAtRestIsFoundTo`.
