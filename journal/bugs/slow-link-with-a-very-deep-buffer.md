# A link of 10 kB/s whose buffer holds over ten seconds carries almost nothing

**Showed.** An independent check let a link fall to 10 kB/s with a buffer of 120 kB each way. With four relays a site, 65 kB arrived in five minutes. With 50 kB it recovers, in up to three minutes.

**Cause.** Once that buffer is full, a round trip outlasts a packet's record (10 s), a partner's patience (6 s) and a handshake, so lanes start afresh and fill it again.

**Open.** [Measuring a link by its late news](slow-links-drown.md) mended shallower buffers. Here no news comes. The lead would have to lower the rate of a link whose lanes all keep failing, and lanes would have to outwait the queue.

**Test.** `TestALinkWhoseQueueOutlastsEveryTimeoutCarriesChunks`, which is expected to fail.
