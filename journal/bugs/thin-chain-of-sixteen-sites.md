# Steps along a thin chain of sixteen sites take over a minute

**Open.**

**Showed.** With sixteen sites cut to a chain, streams or steps took over 60 s in chaos seeds 1602 to 1604. In the simulator, once the links of such a chain fall to 30 kB/s,
a step of 64 KiB does not commit in a minute, and is later aborted because a live site "cannot be heard". At 250 kB/s, with coarse lanes, steps took 3 s.

**Found by** [the check of the speed work](../check-of-speed-work.md), find 10.

**Cause.** Not found, and no fix has been tried. The middle link carries the control messages of 64 pairs of sites, ahead of chunks, which is where to look first.

**Test.** `TestAStepCommitsAlongAThinChainOfSixteenSites` is expected to fail.
