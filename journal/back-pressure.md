# Back-pressure, path choice and head-of-line blocking

## Three kinds of push-back

The design asks for bounded queues that cannot deadlock, where one blocked destination does not stall the rest.

- **Into the first relay: credit**, for each lane and class, 25 ms of the lane's rate among all who use it. The
  LAN makes that exact and instant, and it leaves the long queue at the endpoint, where a path can still be chosen.
- **At a third site: a window** on each path. Credit across an ocean would need a round trip's worth of buffer for
  every pair of lanes. Relays stamp each chunk with the time that it queued, and the source keeps 30 ms of its planned rate
  queued there. Competing paths then share a link in the plan's proportions, and a wrong plan only wastes a little.
- **When that is too slow: a bounce.** A chunk that would wait 400 ms is dropped and its source is told. No queue ever
  waits for another, so there is no cycle to deadlock in.

Hop-by-hop credit by remaining route was the alternative. It was not built: it ties a transit chunk to the relay that
received it, and trunks live on different relays ([lanes.md](lanes.md)).

## At least once, and names

The transport does not remove duplicates. Each transmission has a number of its own, so an acknowledgement is an
unambiguous timing. Streams drop duplicates by offset and collectives by slot, which they would have had to do anyway. So the
transport keeps no state for the receiver, and a refused or cancelled message leaves no hole.

To tell a restarted peer from a relay that wakes with the old one's packets, an incarnation is believed only when
it echoes a challenge made since the last was believed. That costs two round trips at first contact, and needs no clock and no disk.

## Head-of-line blocking

`head-of-line.json`, in virtual time. The limit is about 7 s, and 40 MB out of order.

| Design | time / floor | out of order |
| --- | --- | --- |
| Streams take equal turns; 5 steps | 6.71 / 5.19 s | 36 MB |
| Long streams weighted by what they have left (10457e5); 5 steps | 6.90 / 5.09 s | 25 MB |
| The same with the lane's fixes; 8 steps | 7.06 / 5.09 s | 67 MB |
| **Chunks rescued from jammed paths, parity under reorder pressure** (e303af0); 16 steps | 6.02 / 4.75 s | 38 MB |

With equal turns, the largest stream is left alone at the end, spread over every path and waiting on the slowest.
Weights cut a step with no collapse from 5.17 s to 4.42 s, but the means hid that: they were set by the collapsing
link. Steps of 9 and 10 s came from chunks sitting in its 2.5 s queue, while the timeout, which had learnt from
them, grew to 5 s. I had expected a timer to find stragglers. The table finds them sooner: when it shows half a second of
queue on a path, everything in flight there goes again by another.

The reorder limit is kept by the *sender*, who knows from acknowledgements exactly what the far end holds: 200 ms of its
delivery rate. The receiver's pool is only the backstop.

In the lab the peak is 40 to 43 MB, just over the limit. Three ways to lower it did not: an allowance of 140 ms (38 MB against
39 MB in virtual time, and 0.25 s slower), no larger allowance for a lone stream (39 MB), and stopping even streams that have no gap
yet (39 MB). The likely reason is that about 40 MB is in flight on the three paths, and lands behind a gap before any sender can know of it.

## Gossip by age

Rows of the table carry an age, not a sequence number, and the younger wins. A restart has nothing to reset. The
price: a row that a sleeping relay held passes for fresh until the next one comes, 40 to 500 ms later.
