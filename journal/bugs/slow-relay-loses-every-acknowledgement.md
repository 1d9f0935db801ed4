# A slow relay or host left a stream with long gaps

**Found by** an independent check of streams, as a lead: gaps of 20 to 35 s behind a site's only relay at 1 Mbit/s, or to a host at 0.2 Mbit/s.

**Showed** in the simulator, as gaps of 113 and 37 s. In both, the sender spent its window of two chunks on copies of what had arrived.

**Cause.** Each chunk filled the slow relay's network for half a second. It then took its lane for down, just when the acknowledgement came, and dropped that. Repeats of it went only with the next, and met the same end.
For the slow host, the table states no queue of over 6.5 s, so chunks timed out in one of a minute, and their copies kept it long.

**Fix.** A receiver that has had a message twice also repeats its acknowledgements alone, half a second after the last chunk. A queue at the table's limit is taken for 30 s.

**Cost.** A chunk that is really lost on its way to a host that is 6.5 s behind is sent again after a minute, and not 18 s, unless that host catches up first.

**Test.** `TestAStreamKeepsMovingThroughASitesOnlyRelayWhenThatIsSlow`, `TestAStreamKeepsMovingToAHostThatIsAMinuteBehind`. The gaps are now 7 and 12 s. The first case showed in 1 world of 16 before [a slow peer kept its window](slow-hosts-queue-refills.md), and then in the test's own. It now shows in none of 16.

**Left.** The slow relay's lane still goes down and up. The simulator's slow networks carry a chunk in one piece, which makes that more regular than a real one would.
