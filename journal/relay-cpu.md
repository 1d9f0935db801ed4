# What a relay spends

A relay under a modest load works in rounds of 4 ms, and is deaf to its sockets in between (`internal/sys/procs/nap.go`), because being woken cost it more than the
bytes did. That brought its CPU to about 0.65 of `e57b9ff`'s, with no slower steps. **The aim was 0.5, and is missed.** A fast lane also takes turns on several source ports, so that a cloud's cap on one flow does not hold it.

## Where the time went

For 43,000 chunks, the relays of three sites made 75,000 writes to the LAN, 85,000 large UDP writes, 28,000 acknowledgements and 80,000 reads that found nothing. The LAN's frames included 28,000
of checkups, 27,000 of credit and 18,000 control packets. AES-GCM was 16% of a profile, parity 1%, and system calls half. The lock did not show.

So we asked relays that show nothing wrong every 100 ms and not every 25, gave credit for half a window and not a quarter, and had a crowded lane wait on a timer's descriptor and not in a sleeping thread.
We expected these and the faster cipher to show. They did not. Timed alternately on an idle machine, `braid lab --scale 10 --compute 0.6`, leaving out each run's first step:

| | Relays' CPU-s a step, three runs | Median against `e57b9ff` | Sync, s |
| --- | --- | --- | --- |
| `e57b9ff` | 24.7, 22.1, 21.7 | 1 | 2.73 |
| those changes, with the new cipher, rate control and lossless codec | 25.2, 24.7, 21.1 | 1.12 | 2.47 |
| and naps of 1 ms | 18.3, 18.1, 25.4 | 0.83 | 2.41 |
| and naps of 2.5 ms | 15.0, 14.3, 13.8 | **0.65** | 2.41 |
| `crowded.json` at scale 20, so half the gradient, with no naps | 24.4, 25.3, 24.2 | | 3.85 |

These naps were a first form, of fixed length. What was kept is the hosts' mechanism, with a round that gives such a nap at a third of a core. **That form has not been timed on an idle machine.**

Beside tenants a relay costs twice as much for each GB of gradient: 163 CPU-s against 82. A lane there sends a quarter of a millisecond's worth at a time, so
that a full queue takes its share. Naps would undo that, so a lane that paces finely stops them. So does a receive buffer of under 2 MB, which a round's packets could overflow.

## Several flows

Clouds cap one flow at 3 to 5 Gbit/s. A lane opens another socket for each 1.5 Gbit/s that it measures, up to 16, and sends each batch on the next. Held at a cap, it measures enough to open one more.
It remains one lane, with one rate, so nothing else knows. Slower lanes keep to one flow, since two may take different routes. The receiver has the kernel deal packets to
sockets by lane and not by port, or the flows would overtake each other there. Flows over routes of different lengths have not been tried, and TCP lanes still have one connection.

`braid lab --flow-mbps` polices each flow, and `make bench BENCH=one-lane` compares. It has run only on an overloaded machine, with two hosts a site. Under a cap of 3 Gbit/s, 2 GB took
6.8, 4.9 and 4.6 s, where one flow needs 5.3; beside it with no cap, 5.0, 6.1 and 3.9 s. An earlier run under a cap of 2 Gbit/s, at a higher load, took **28, 12 and 19 s**, and we do not know why.

## Jumbo frames

Lanes already found an MTU of 9,000, but fell back to 1,500 on the 8,500 or 8,896 that clouds offer. They now try those, from machines whose own network has jumbo frames. `braid lab --mtu` sets the links'. At 8,500, `one-lane` ran and was verified; the saving has not been timed on an idle machine.
