# Steps along a thin chain of sixteen sites took over a minute

**Showed.** With sixteen sites cut to a chain, streams or steps took over 60 s in chaos seeds 1602 to 1604. In the simulator, once the links of such a chain fell to 30 kB/s,
a step of 64 KiB did not commit in a minute, and was later aborted because a live site "cannot be heard".

**Found by** [the check of the speed work](../check-of-speed-work.md), find 10.

**Cause.** Congestion collapse of control frames, found by counting them on the middle link, which 64 pairs share. Each kind kept to a share of the link, but only up to a longest gap, and at those gaps they were more than the link.
Relays dropped them, peers seemed quiet, and quiet peers were sent signed hellos of 600 bytes, and scouts. In 10 s the link carried 75 kB of states, 70 of hellos, up to 60 of tables, and no chunk.
Then each chunk had to bounce three times, at some seconds each, before relays would let it wait.

**Fix, in part.** What hosts repeat by the clock has a limit in bytes, however long a gap that makes (`transport/chatter.go`): a quarter of a pair's share for states, and a twentieth each for hellos and scouts.
A table that would take over an eighth of a lane goes less often, while the site's own row still goes every second. A crowded chain's chunks are paced from their first bounce.

| Each with those above it | The first step after the fall, and the next two |
| --- | --- |
| before | aborted after 83 s |
| hellos limited, and states to 0.4 | about 85 s |
| scouts | 63, 54 |
| tables | 56, 40 |
| states to a third, in four worlds, and own rows each second | 53 to over 60; 35 to 45 |
| states to a quarter, hellos halved, and the early pace | 45 to 55; 29 to 41 |

The last also took the resends of `TestEveryStreamAdvancesAlongACrowdedChain` from about 200 to 75. Before it, a stream there had nothing in one world of four.

**Wrong guess.** Limiting all tables alike let a neighbour's own row expire on a very slow link.

**Cost.** Nothing changes while a pair has 57 kB/s of each link, unless it runs dozens of jobs. Below that, hellos are further apart: 1 s on a link of 10 kB/s, and 25 s on this chain, where a way that fails silently takes minutes to be left.
Far rows may be 10 s older for each such link. An elastic job needs a patience longer than the gap between its states, here 5 s.

**Open.** Real processes still miss chaos's bound. Seed 1602's cluster, cut straight to a chain, committed nothing in 60 s in its jobs with a patience of 1 or 2 s. Its fifty processes shared four overloaded cores, and needed 20 s with no fault,
so the part that the links play is not known. But every site tells every other of each job, so on a thin enough chain that news cannot come within a short patience. Sites would have to pass on each other's news, merged, as leads do with rows.

**Test.** `TestAStepCommitsAlongAThinChainOfSixteenSites`. `TestAnImpatientJobCommitsAlongAThinChainOfSixteenSites` is expected to fail.
