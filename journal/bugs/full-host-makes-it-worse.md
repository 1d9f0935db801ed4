# A host whose own network is full makes it worse

**Open.**

**Showed.** On [full-size machines](../full-size.md), one sent more than twice its share of bytes. In the simulator, a host whose network falls to 2 Mbit/s
delivers a third of that at a site of two relays, and with eight nothing for a minute. With one relay, or at 10 Mbit/s, it fills its network with chunks.

**Found by** the runs at full size. The simulator's case may have another cause than theirs, where resends were suspected.

**Cause.** In the simulator hardly a chunk is sent twice. Every relay uses the host as the yardstick of its checkups, and the host's padded answers go ahead of its chunks: they were 80% and more of its bytes.
A host is spared that only while it is known to be slow.

**Tried in vain,** each by itself: relays ask no host whose row shows a lag of a second; and a host that lags leaves the padding out of its answers. The stream had 11 and 13 kB/s of 250.
With the first, the answers went on. Why was not found.

**Test.** `TestAHostWhoseOwnNetworkIsFullStillSendsChunks` is expected to fail.
