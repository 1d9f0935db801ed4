# A link of 10 kB/s whose buffer held seconds carried almost nothing

**Showed.** An independent check let a link fall to 10 kB/s with a buffer of 120 kB each way. With four relays a site, 65 kB arrived in five minutes. Another found the same with 15 kB/s, 3 s and one direction.

**Found by** an independent attempt to break the fix for [slow links](slow-links-drown.md).

**Cause.** Several.
- Once the buffer is full, a round trip outlasts the lanes, so no news came and the link was still believed fast. New lanes filled it again, and their pings kept it from draining.
- The answers to the fast direction's pings filled the slow one.
- Each lane that still held a chunk sent at the whole link's rate, and went on for minutes repairing copies that had already arrived.
- Hosts sent chunks again that were half across, and a relay bounced its oldest chunk and kept its newest, so a stream crossed backwards.

**Fix.** A link whose least round trip has grown by a second starts again from the least rate (`rate/flood.go`), as does one whose lanes all fell silent for 10 s after meeting a long queue. A lane that has never been answered pings ever more seldom, and any lane pings by the slower direction.
Slow lanes that hold a chunk share the rate, and give back what would take over 15 s to repair. Under 28 kB/s a host waits longer for a chunk, and keeps to one lane while that is only late. The oldest keeps its place.
Holding on to a slow lane's least delay, and probing it more seldom, gained nothing.

**Cost.** A route that grows a second longer makes its link start again too, and after 10 s with no lane a fast link is not probed for 10 s. UDP that returns after a lane began without it is noticed in up to 2 s.
Under 28 kB/s the loss of a relay stops a stream for 25 s, where it took 10.
A collapsed link still [takes over a minute to settle](collapsed-link-settles-slowly.md).

**Test.** `TestALinkWhoseQueueOutlastsEveryTimeoutCarriesChunks`, `TestACollapseOfOneDirectionLeavesChunksRoom`, `TestTheOldestChunkKeepsItsPlaceAtASlowLane`.
