# A link that passed only small packets stayed in use beside a sound detour

**Showed.** With no controller, a direct link that dropped packets of over 400 bytes carried next to nothing for 20 to 30 s. In the simulator a stream stood still for up to 19 s, and for 6 s at an MTU of 1,300.
With no detour, a lane took 5 to 53 s to go down, and only then can TCP stand in.

**Found by** an independent check of streams.

**Cause.** The hole's losses passed for congestion, so within a second the link was believed to carry 4 kB/s. All that should have ended the stall went by that rate.

- A host rescued a chunk when its path jammed, but sent it the same way again if the detour had no room at that instant. No chunk was rescued from a path that was jammed when it left, and its timeout had grown to a minute or more. A link that really collapsed did the same.
- A lane needed 8 lost tries to shrink its packets, and 64 lost packets to call itself choked. It sent both at that rate.
- Acknowledgements kept to the crawling link unless a detour had 460 kB/s.

**Fix.**

- No chunk stays for over a second on a path that crawls, while another that it may take is clear. It is sent again by that one (`ways/bypass.go`).
- A lane tries 1,200 bytes itself once four packets are lost and none as large has arrived for 0.4 s. Each lost try halves the gap to the next.
- A loss that a doubted size over 1,200 bytes explains is not held against the link's capacity.
- Acknowledgements take any detour that is wide enough to be clear, which is 115 kB/s.

| In the simulator | Before | After |
| --- | --- | --- |
| longest wait beside a detour of 2 MB/s, at an MTU of 400 or more | 19.4 s | 1.5 s |
| until the lane of the only link goes down, at 400 or 576 | 5 to 53 s | 1.8 to 3.2 s |
| until the only link delivers again, at 1,300 | 2.5 to 8.9 s | 1.6 to 2.6 s |

At MTUs of 100 to 250, with detours of 300 kB/s, the longest wait is 4.5 s. On real processes, one run each, it was 0.4 s at 400 beside a detour. With none it was 1.9 s at 1,300, and 5.8 s at 576.

**Cost.** A link of under 29 kB/s adds little to a clear detour, since its chunks are sent twice. A burst of loss on a quiet lane may cost one try of 1,200 bytes.

**Tried in vain.** Calling a lane choked after 12 lost packets changed no wait. Quicker tries alone left waits of 14 s.
A ping after every try put an arrival in each of the lead's samples, so a hole that had passed for an outage now cost the link its capacity. Only a slow lane sends those.
Excusing every large loss during a doubt hid real congestion, since lost padding is doubted while slightly smaller shards arrive. `TestAnUplinkIsFollowedAsItChanges` then failed on seed 1.
It still fails on seed 96, alone of 100, which passed before this fix. No loss is excused there, and no lane shrinks or chokes; that was not traced further.

**Test.** In the simulator, `TestALinkThatPassesOnlySmallPacketsIsLeftWithinSeconds`, and the drawn `TestAStreamGoesRoundABlackHoleOfAnySize`, `TestTheOnlyLinksBlackHoleIsFoundWithinSeconds` and `TestNoChunkIsLeftOnACollapsedLinkBesideADetour`.
