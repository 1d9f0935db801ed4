# Relays that are full

**Decision.** Each relay measures its own machine's queue by its round trips on the LAN, and takes what it carries while that stands for its capacity.
The site's row tells those figures. Lanes are paced by the weights of their two ends, hosts prefer the lanes whose ends have least queue, links leave that queue out of
what they learn, and the relays' sum is told as the site's uplink. A relay is shunned only if the others have room, or it is broken.

Figures are mean sync in seconds at scale 1/100, first step included. They are from the simulator (`scripts/study.sh`, one or two worlds of three to five steps, so ±0.1) unless marked.
*Wide* is `full-relays-wide`. *5g* is `full-relays` with cards of 5 Gbit/s, and *uneven* has cards of 5, 8, 12 and 16. *Noisy* is `noisy-tenth` without its hosts' faults.

## The problem

A relay was sick or well. A full card queues and drops, which its siblings took for illness. Its load went to the rest, which were then fuller, and each relapse doubled its time out.
Its lanes met the same queue, so their links shrank or found tenants, and their trunks narrowed onto fewer relays.
On real machines with 16 relays a site, relays were called sick 146 times in three steps, lanes fell from 395 to 122, and steps took 9 s where 3.3 would do.

## Results

On real processes, alternately, three runs of four steps, on 32 idle cores that three runs shared. Every step was verified. The last column has commit 62afedb0, which still let bursts lower a capacity.

| | Limit, uncompressed | bfd7c2bb | 62afedb0 |
| --- | --- | --- | --- |
| wide | 2.0 | 12.08, 13.46, 12.87 | 3.66, 4.49, 4.44 |
| `full-relays` | 2.0 | 3.63, 4.58, 3.66 | 2.53, 2.58, 2.61 |
| 5g | 4.0 | 12.71, 11.37, 14.36 | 5.53, 4.96, 4.99 |
| noisy | 1.44 | 2.24, 2.03, 3.14 | 2.18, 2.24, 3.20 |

The aim for wide was 2.7, and it is missed. The earlier c103212b took 3.52, 3.63 and 3.52. On seven cores that were full, mending that took it from 5.3 to 4.2 (one run each).

In the simulator, 0645b084 without this and with it, one world of four steps (`sick`: ten):

| | Without | With |
| --- | --- | --- |
| wide | 9.13 | 3.63 |
| `busy-relays`, whose least time is 3.66 | 17.6 | 6.21 |
| `noisy-tenth` | 2.72 | 2.84 |
| `larkspur`; `sixteen`; `sick` | 2.19; 4.09; 2.56 | 2.24; 4.11; 2.56 |
| `herd`; `crowded` | 10.55; 3.51 | 10.56; 3.46 |
| ten unseen networks of full relays, over their least times: the mean; the worst | 2.85; 6.27 | 1.38; 1.84 |
| ten of slow relays | 1.43; 1.97 | 1.37; 1.54 |

The sections below were measured on earlier trees, on the last of which wide took 2.90, 5g 4.88 and uneven 2.83 (4.4 without).

## What each part gains

One part is taken away at a time. The switches are in da4084ed, 1648f068 and 6a1b9217.

| Without | With | Without |
| --- | --- | --- |
| the new rules for accusing, at a site whose four cards are 5 Gbit/s (first form) | 3.4 with no accusations at all | 6.7 |
| hosts' preferring lanes whose ends have least queue, wide | 3.15 | 3.80 |
| hosts' spreading among equal lanes, wide, with true capacities given and no such preference | 3.31 | 3.80 |
| the sum as an uplink, wide; `busy-relays` | 3.21; 6.6 and 1.11 of the bytes | 3.31; 6.3 and 1.42 of the bytes |
| weights, wide; `busy-relays` | 3.21; 6.6 | 3.23; 6.5 |
| the relays' delay in a link's lag, wide; `full-relays` | 3.01; not run | 3.15; 2.62 |
| links' leaving out the relays' queue, wide; 5g | 3.01; 4.88 | 3.09; 4.99 |
| the same: the share of the time for which links are called shared | 0.00; 0.00 | 0.14; 0.15 |
| the same: links' believed capacity over the true one, 5g | 0.92 | 0.75 |

Most of the gain is from not shunning, and from the choice of lanes. The uplink saves bytes more than time, and what links leave out keeps the table true.
Weights gain nothing where relays are alike or nearly so. They are there for a relay that is far weaker, and were not taken away on such a network.

## What failed

- **Weights by feedback,** each moved by its relay's load against its capacity. At this scale a relay passes nine chunks in a tenth of a second, and far sites hear 0.25 s late. Identical relays swung between 0.2 and 1,
  and wide took 5.5 s with no accusations, against 4.3 with no weights or uplink. Weights are now a function of capacities, and equal within a quarter.
- **Counting what lanes have delivered.** Frames are completed in bunches after a loss, so a card of 6.25 MB/s showed 8.5. What has come into the relay cannot exceed its card.
- **Spreading every trunk over all relays** evens their loads, but a chunk takes 150 ms on so thin a lane: 3.9 to 4.3 s, against 3.9 to 4.0. Halving trunks gained nothing on wide, and took 5g from 4.9 to 5.6.
- **A price for a relay's load,** beside that for its queue, gained nothing (3.39 against 3.43). Three times the price of the queue lost 0.2 s.
- **Slowing all of a site's links by its relays' mean queue** gained nothing (3.21 with and without), and was removed.
- **Accusing a relay that carries under half of what the best does,** as before, took uneven from 3.0 to 3.3 s. A quarter is kept.
- **Forgetting a capacity after a short calm at a fifth of it** helped noisy (2.08 against 2.16), and had uneven learn its cards again in every step (3.0 to 3.3 against 2.87).
- **Letting any short queue lower a capacity** cost little in the simulator. On real processes bursts ratcheted capacities down to half, and wide took 3.7 to 4.5 s where it had taken 3.55.

## Wrong guesses

- **"With true capacities, the uplink's machinery will do the rest."** Told them, wide took 3.9 s. Hosts broke ties between lanes by a fixed order, the same for every trunk, so on a trunk that was not full
  three relays of ten were overflowing while two idled.
- **"Padding tests a relay harmlessly."** Three examiners' padding was more than a relay that was short of packets could pass, so once accused it stayed so. A step of `busy-relays` took 43 s.
- **"An examiner knows whether the site has room."** One that happened never to be full went on accusing the others. It now goes by the site's row.
- **"False uplinks come from slow relays."** The worst came from a lead that took over in mid-step, and took the first of its averages for the limit. It now starts from the table's rate.
- The simulator passed a LAN connection's frames through a slow card one at a time, each after the whole queue. Control frames then waited 400 ms, which TCP's do not.

## Limits

- A chunk takes 11 ms on wide's cards at this scale, and their queues hold 50 ms, so they overflow at about 80% of their rate. With the same limit at a true uplink, that shape takes 2.73 s.
- The first step pays about 0.5 s: it is planned before any relay has been full.
- A relay that slows in mid-step is now given less before it is shunned, which takes longer where its siblings have room to spare. Noisy takes 2.2 s in the simulator, for 1.97.
- A card that drops packets without queueing them is not measured, nor is a relay that carries under 460 kB/s. TCP lanes are weighted in hosts' choices, but the kernel paces them.
- While a site's relays are loaded, none is accused for loss, and at rest only from 3%.
- An operator's cap on a link is still divided evenly among its lanes, so a weak relay's part of it goes unused.
- A link whose capacity falls just as its relays first tell of their queue may stay at a quarter for the run: 1% of wide's links are below half. It was 3 to 6% until a link got a full second to undo that (0cb178c9), which took wide from 3.64 to 3.53.
- Wide took 3.06 s in its first two steps before trees could detour or were fitted to hosts, 3.14 with detours, and 3.78 with all of 0645b084. We infer, and have not shown, that hosts take their relays' queues for their own limits.
- None of this has run on real machines.
