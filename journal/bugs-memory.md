# Buffers kept too long, copied too eagerly or shared

A cancelled message now leaves its queue at once, a fetched result is read only as fast as it is sent, and a step refuses an
operation that would write another's buffer. Each replaces a rule that held only while all went well.

## Cancelled messages

A review found that messages for a dead host grew without bound: 19 MB for each 100,000 dials that were given up.
`Cancel` only marked a message, which was dropped on reaching the front. One reset that could never be delivered kept all behind it.

The review suspected that they also kept aborted steps' buffers, and they did. `Cancel` cleared the payload, but a
message is a field of a larger record, which refers to its step, and so to every `dst`.

Sweeping the parked list on each tick would have passed the review's test, and missed half of the bug. When a site has no
path, messages wait in the route's heap instead, and that grew just as fast. Both are now the same kind of queue, in which a message knows its place.

## Serving a fetch

The other suspicion was true too. One request copied and hashed the whole result with the endpoint locked, because only
a digest of the whole had been kept. An operation now keeps each slice's hash, 32 bytes with its place for each 56 KiB.
A slice is copied and checked when there is room to send it. A request for 96 MB copies 4 MB at once, where it copied 96.

Copying on another goroutine would have freed the lock but kept the second copy, and the simulator could not have run it.

Reading late has two costs. The caller may overwrite the result halfway, so a fetch can fail after writing part of its `dst`;
what it has got is good, and the next peer completes it. And the next commit gives the buffer back, whereupon the agent unmaps it, so
each read first checks that its step is still the last.

## Found by reading for more of the kind

- **Operations of one step could share memory.** Only an operation's own `dst` and `src` were compared. With one `dst` on another, on an
  earlier `src`, or read as a `src` before it was filled, the step committed. Digests cannot see this, since each is taken as its slice
  is written. All three now abort the step. Two jobs that share a buffer are still not noticed.
- **`Fetch` of operation 2^32 gave operation 0's result.**
- **The NaN from ∞-∞ has a sign that depends on the processor**, and a `Reproducible` sum's root moves with the network. Every NaN that
  comes of adding is now the same one. We have not run this on mixed processors.
