# Two runs on links of 30 kB/s had no slack

**Found by** CI, once [questions were signed](relay-hides-a-run.md).

**Showed.** A step along [a thin chain](thin-chain-of-sixteen-sites.md), and a site [behind a sole member](sole-member-outruns-a-slow-link.md), each took over a minute. Unrelated changes made both pass again, the chain in 54 to 58 s.

| Cause | Fix |
| --- | --- |
| Every host polled a far site each second. With certificates and cards, that was 150 of the 930 kB on the chain's middle link | A poll that nothing waits for keeps to the pair's share |
| Lanes go down for a moment as their link falls. The row that said so was replaced up to 40 s later at the far end, which had no way meanwhile, and a step was aborted | A table that tells of a link's return may take a quarter of the lane |
| A newer state waited up to 24 s behind results that had been given up | Results are fetched about 3 s of the site's links ahead |
| The first host never chose a newer state if it had its next result, while another host waited | It also does if the links cannot bring the rest in 30 s |
| After that state, 7 s with no whole piece ended the pause, and 120 more commits had to be replayed | The members' patience stays at 30 s |

With the first fix alone, the chain's first step took 46 to 52 s in four worlds, and was aborted in a fifth. With the second too, it took 43 to 50 s in eight.

**Wrong guesses.** Halving the states' share gained nothing. Questions are a few percent of the sole member's traffic: they only changed its luck.

**Cost.** Where a pair has under 10 kB/s, polls are up to 20 s apart, so a run's record spreads more slowly. Members wait 30 s for a caller that hangs after loading a newer state.

**Left.** The chain's first 12 s go to control frames, many of them queued before the fall was known.

**Tests.** `TestAStepCommitsAlongAThinChainOfSixteenSites`, and `TestASiteGetsInBehindASoleMemberOnAVerySlowLink`, also with `-seed 20` and `-seed 21`.
