# Reordering, small frames and the kernel

## A lane measures its reordering

**The problem.** A fast lane takes turns on several ports, whose routes may differ. Its sender called a packet lost once one sent 15 ms later had arrived, and an acknowledgement
reached back 2,048 packets, which is 6 ms at 3.9 Gbit/s. A packet from a longer route was repaired though it had come.

**Decision.** The receiver remembers when each gap appeared, and so how late its packets come. The sender waits 1.25 times the most that it has lately been, from 15 ms up to a round trip.
An acknowledgement adds the older words that have changed since one of the last six.

The share of a link of 60 ms that one lane fills, in virtual time, when every other batch takes a longer route:

| Mbit/s | Longer by | Before | After |
| --- | --- | --- | --- |
| 200 | 30 ms | 0.27 | 0.98 or more in all |
| 2,000 | 12 ms; 30 ms | 0.46; 0.03 | |
| 3,900 | 12 ms; 30 ms | 0.41; 0.01 | |

Four times the words had given 0.98 at 12 ms. That fills a packet with each acknowledgement, and reaches only 25 ms. The wait does not go under 15 ms: that was not tried.
The limit is now the window against replays, of 16,384 packets, or 50 ms at 3.9 Gbit/s.

In the simulator `sprayed` takes 1.78 s against 2.94.

## Buffers fit their frames

Credit counts bytes, and a lane's queue counts buffers, which were of 2 or 64 KiB. So 25 ms of int8's 15 kB frames overflowed it. There are now eleven sizes, each about 1.4 times the last.
On real processes (32 idle cores, three runs in turn with bfd7c2bb), 600 MB as int8 on one lane of 2 Gbit/s took 1.25 to 1.31 s against 1.86 to 1.87, and no chunk was resent against 334 to 1,223.
That build had other changes too. One size of 16 KiB alone had given 1.26 to 1.59 s against 1.98 to 2.34, on a busier machine.

Credit that counted memory would also cover frames far under 2 KiB, but both ends would have to agree on a buffer's size. Over 8,000 such frames must wait for one lane before it matters.

## What the kernel refuses

| Was | Is |
| --- | --- |
| A kernel before 4.18 ignored the request for offload, and lost every batch | Each socket asks first |
| One EINVAL, which may be for the moment, ended offload for the socket's life | It is tried again after 16 batches, and then ever more seldom |
| Batches had up to 64 packets, which older kernels refuse | 63 |
| No BBR, no offload and small buffers cost speed in silence | `braid doctor` checks them, and the table of neighbours. `kernel_slow` is raised only once traffic meets one, or every cluster with default buffers would have it |
| A raised CPU quota was unused until a restart | A busy node reads it every 10 s. `runtime.SetDefaultGOMAXPROCS` would do that too, but adds processors before their threads are known to exist |

Refusals are tested with a stand-in for the socket. No old kernel was run.

## Only lasting reordering is a link's defect

When a relay's delay ended, the packets on their way were overtaken once, and the page named a healthy link. Since 8b6c92a5 a link is named only if its reordering lasts. That changes a diagnosis, and nothing that is sent.
