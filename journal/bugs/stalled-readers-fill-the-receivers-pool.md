# Stalled readers slowed every stream to their host

**Showed.** With 1,000 unread streams at a host, one from another site fell from 47 to under 2 MB/s.

**Found by** an independent check of streams.

**Cause.** Their first windows filled the receiver's pool, and their first chunks the sixth that was kept for readers. No stream was then granted more than its first window, and its chunks were refused.

**Fix.** The receiver has a reserve like the sender's, counted apart, for streams whose readers have taken a whole first window and still read. Their windows are granted from it. No peer gets more of it than it leaves.

**Cost.** Up to 32 MiB more at a receiver whose pool is full. Streams that are read and then stall can still use up their own peer's part, which leaves that peer's other streams as slow as before.

**Test.** `TestStalledReadersHoldBackNoStreamToTheirOwnHost`.
