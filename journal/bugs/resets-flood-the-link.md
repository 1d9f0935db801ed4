# Thousands of resets at once flooded a link

**Found by** the simulator's [judge of shares](no-judge-of-shares.md).

**Showed.** A program aborted 8,000 streams on a link of 500 kB/s, and each reset was sent seven times. With the simulator's coarse lanes, which drop nothing, the link carried only copies for over a minute.

**Cause.** Of the control messages, only dials had a window. The others timed out in the relay's queue, and their copies kept it full.

**Fix.** All have one: what the path carries in a round trip and 100 ms, with a part for each peer.

**Cost.** A larger burst waits at its host, and leaves at the path's rate.

**Test.** `TestThousandsOfResetsAreSentAboutOnce`.
