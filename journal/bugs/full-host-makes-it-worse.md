# A host whose own network is full made it worse

**Showed.** On [full-size machines](../full-size.md), one sent more than twice its share of bytes. In the simulator, a host whose network falls to 2 Mbit/s
delivers a third of that at a site of two relays, and with eight nothing for a minute. With one relay, or at 10 Mbit/s, it fills its network with chunks.

**Found by** the runs at full size. The simulator's case may have another cause than theirs, where resends were suspected.

**Cause.** In the simulator hardly a chunk is sent twice. Every relay uses the host as the yardstick of its checkups, and the host's padded answers go ahead of its chunks: they were 80% and more of its bytes.
A host is spared that only while it is known to be slow.

**Tried in vain,** each by itself: relays ask no host whose row shows a lag of a second; and a host that lags leaves the padding out of its answers. The stream had 11 and 13 kB/s of 250.
With the first, the answers went on. Why was not found.

**Fix.** A relay goes by what it measures itself. It puts no padded question to a host that owes it a padded answer, and then rests for eight times as long as that took, times the site's relays.
So all of them together take at most an eighth of the host's network, or one question a minute each.

**Cost.** At a site of two relays whose hosts are all slow, a relay with a slow network is found later.

**Test.** `TestAHostWhoseOwnNetworkIsFullStillSendsChunks`, `TestShareSeeds`. The full-size machines were not run again.

**The fix brought a bug.** A relay with a slow network no longer filled that with questions to its host, so it took itself for fit, and accused its healthy sibling, whose answers waited behind padded questions.
Two that accuse each other are both used. Now a relay that stands accused, and whose own network has a queue, accuses nobody of lateness.
`TestALeadTooSlowEvenForItsCheckupsIsReplaced` failed in 8 worlds of 16 without that, and fails in 1 of 24 with it, which was not looked into.
