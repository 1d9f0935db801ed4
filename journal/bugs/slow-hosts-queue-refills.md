# A stream to a slow host held up that host's job again and again

**Found by** the simulator's [judge of shares](no-judge-of-shares.md).

**Showed.** A host's network carried 125 kB/s, behind a link of 4 MB/s. Beside one stream to it, its job of small steps stood still for half a minute at a time.

**Cause.** [Its window](slow-host-floods-its-link.md) was lifted as soon as its queue was under a second long. Before the table showed the queue again, a second of the link's rate was in it. A job's chunks waited in the same queue.

**Fix.** The window now grows from two chunks by what the host takes, while it keeps up, and goes after a minute of that. A connection within a site has a queue for each class, and takes from all in turn.

**Cost.** A host that has been a second behind needs some round trips to regain its rate.

**Test.** `TestASlowHostsQueueIsFilledOnlyOnce`, `TestAJobsChunkWaitsForNoQueueOfStreams`.

**Left.** The queue is still filled once, when the traffic or the slowness begins, with up to 24 MiB. Chunks of the same class wait behind that. To avoid it, every peer would have to begin with a small window.
