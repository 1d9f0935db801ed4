# Dials that waited flooded the link, and kept each other out

**Showed.** 20,000 dials to a listener that had stopped accepting cut another stream from 2.3 to 0.3 MB/s. When two hosts each began 66,000 dials in an outage, none opened after it.

**Found by** an independent check of streams.

**Cause.** A refused dial was sent again every 100 ms. Dials had no window, so thousands timed out in the relay's queue, and their copies kept it full. And a host's own dials counted against its limit of 65,536 streams.

**Fix.** Dials to one port that keep being refused take turns, one at a time, and each that gets in brings four more. Dials to a site have a window, by its path's capacity. The limit counts only streams that others have dialled.

**Cost.** A burst of dials leaves at the path's rate: about 5,000 a round trip at 100 Mbit/s and 60 ms.

**Test.** `TestDialsThatWaitLeaveTheLinkToOthers`, `TestAHostsOwnDialsKeepNoStreamOut`.

**Tried in vain.** Taking turns alone left the other stream with nothing in the simulator, with as many resends as before: the dials timed out before they were ever refused.
Changing the limit on streams alone passed a first form of the test, and left the real case as it was: a host's dials also counted against the limit on messages that a peer has yet to acknowledge. They no longer do.

**Again.** An independent check of the fix found that 4,000 dials to a slow host held up all dials to its site for 15 s, since they shared one queue. A peer's dials beyond its first 64 now go behind other peers', which left gaps of 2 s in that case.

They still shared the site's window, which the slow host's filled. That rule is gone: each peer's dials have a queue of their own, and may always have an equal part of the window in flight.
`TestManyDialsToOneHostHoldUpNoneToItsNeighbour` shows it.
