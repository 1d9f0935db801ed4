# After a link collapsed, its lanes shared it so that no chunk arrived

**Showed.** `TestManyRelaysLeaveAVerySlowLinkRoomForChunks` failed in 2 worlds of 40. With 16 relays a site and a link of 10 kB/s, a stream had 19% of it in 3 worlds of 48.

**Found by** the simulator, running its scripts in other worlds (`-seed` 19 and 30).

**Cause.** Several.
- While lanes went down and up, each took chunks, from the host or from another lane. Up to six then shared the link, each for a minute, and some held copies.
- One lost packet of 1,200 bytes began a count of losses that shards, being a little smaller, never reset. After 64 the lane took itself for choked, and gave up its chunks.
- A lane left a sound stand-in for its own partner in the middle of a chunk.

**Fix.** A host keeps no more than 4 s of a path's capacity in flight, or two chunks, even of those that it hurries. A lane whose capacity has fallen to a third gives back the chunks that it has hardly begun,
and under 28 kB/s they go to their source, which sends the oldest first. Only losses of a size that does not arrive count as choking. Under 28 kB/s a stand-in is left only in a lull.

**Cost.** On a path of under 28 kB/s, two chunks for a host that is paused hold up those for its neighbours until they have timed out twice, which can take two minutes.

**Test.** `TestAStreamHasAQuarterOfALinkThatHasCollapsedUnderIt`, `TestAChunkThatACrawlingLaneGivesBackGoesToItsSource`, `TestALaneWhoseShardsArriveIsNotChoked`, `TestAStandInThatCrawlsIsLeftOnlyInALull`.
