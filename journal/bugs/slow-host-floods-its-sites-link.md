# One slow host flooded its site's link

**Showed.** A host's own network carried 1 Mbit/s. After a minute its chunks were sent again at the whole link's rate, and two other hosts had 0.2 to 1.5 MB/s of 12.

**Found by** an independent check of streams.

**Cause.** Nothing bounded what was in flight to one peer. Its relay's queue grew to minutes, chunks timed out in it, and one that has timed out twice needs neither credit nor a window.

**Fix.** While the table says that a peer's chunks wait for a second or more, it has a window of two chunks, which binds those too. The rest wait apart, and hold up no other peer's.

**Cost.** A host that has fallen a second behind gets two chunks a round trip from each sender until it has caught up.

**Test.** `TestASlowHostLeavesItsSitesLinkToOthers`.
