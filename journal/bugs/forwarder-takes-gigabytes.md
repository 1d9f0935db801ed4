# Idle forwarded connections held gigabytes

**Showed.** 4,000 idle connections held 1.4 GiB at each forwarder.

**Found by** an independent check of streams.

**Cause.** Each direction kept a buffer of 256 KiB for as long as it lived.

**Fix.** Each has 16 KiB, and borrows a large buffer only while it is busy. A process lends 256 of those at most.

**Cost.** A burst begins with one small read. Beyond 256 busy directions, the rest copy 16 KiB at a time.

**Test.** `TestIdleConnectionsHoldLittleMemory`.
