# Very slow links drowned in Braid's own traffic

**Showed.** `repairs_starve_chunks`, `slow_link_drowns_in_overhead`, `slow_link_many_relays`. `TestVerySlowLinksStillAdvance` passed on 20 seeds of 30.

**Found by** the independent checks before this round.

**Cause.** Many. A queue that never emptied passed for a longer route within 6 s, and the link was then held at 120 kB/s. Probes were sent into a full queue, and misread.
Repairs of control frames went before every chunk. Every lane that stood by sent pings and probes of the MTU. Acknowledgements of a fast link's tables filled the slow one opposite.
A receiver gave up partial frames that its sender took for delivered.

**Fix.** A lane that is losing a fifth of its packets keeps its least delay. A full link is not probed, and what a probe leaves in a slow queue is not learnt from.
A slow lane searches for no MTU, sends no parity, and gives up old control frames, whose repairs keep to their half. Lanes that stand by share a tenth of the link for pings.
Tables and a job's states keep to a share of both directions. A TCP lane waits out a long queue before it stands in, and opens its connections in turn.
An independent check found that a buffer of seconds still stopped everything, since its news came too late to be judged; `rate/flood.go` now measures such a link. 300 seeds of 300 now pass, the slowest in 54 s.

**Cost.** A link of under 100 kB/s keeps packets of 1,200 bytes, and takes a round trip over each loss. While work fills it, its return to speed is noticed up to 10 s later.

**Test.** `TestVerySlowLinksAdvanceWhateverTheSeed`, `TestALinkThatCollapsesUnderAJobStillCarriesChunks`, `TestManyRelaysLeaveAVerySlowLinkRoomForChunks`, `TestALinkThatCollapsesBehindADeepBufferIsMeasured`.
