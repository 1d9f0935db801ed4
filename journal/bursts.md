# Bursts, and who does the work

A goroutine that has read a burst of frames now carries it as far as it can: one turn of the lock, the first tasks, and the write. It wakes another only once it has fallen behind.
By itself that took a sixth off busy hosts and relays. The endpoint's lock is taken less often and without sleeping, and the heap's start lies in huge pages.

**All four aims are missed.** `bench/costs.py --steps 3` on 32 idle cores, alternating, with every step verified. 1a8e87ae also has other work, on lanes and metros.

| CPU-s/GB | bfd7c2bb | 1a8e87ae | Medians' ratio | Aim |
| --- | --- | --- | --- | --- |
| `busy`: hosts | 4.94, 4.65, 4.30 | 3.98, 3.46, 3.29 | 0.74 | 0.7 |
| relays | 3.30, 3.49, 2.93 | 3.13, 3.08, 2.54 | 0.93 | 0.8 |
| sync, s | 2.80, 2.59, 2.60 | 3.19, 2.60, 2.62 | | |
| `wide`: relays | 13.08, 11.64, 11.59 | 13.81, 13.06, 12.79 | **1.12** | 0.65 |
| hosts | 6.21, 5.75, 5.73 | 6.46, 5.98, 5.92 | 1.04 | |
| sync, s | 2.38, 2.36, 2.31 | 2.43, 2.42, 2.40 | **1.03** | |

The first pair lost processors to other tenants, the new code four times as much. One host carries 10 to 12 Gbit/s each way, against an aim of 25.

**The wide shape is still dearer than it was, and the small model below does not explain it:** that gives 1.03. The emulator's cost rose too, by 3 to 27%, so more packets or writes are the first
suspect. The model has two lanes a relay and a third of the link's rate. Count a relay's writes by kind in the whole shape next. Whether this work or the rest lengthened its step was not separated.

## The limit

CPU-seconds for a GB on a link, for both ends together. One core seals or opens at 0.25, hashes from its cache at 0.01, and reads or writes cold memory at 0.09 to 0.11.

| Busy hosts, lossless f32 | Least | Profile before, as a share of 3.9 |
| --- | --- | --- |
| AES-GCM, once each way | 0.5 | 0.6 |
| `src` hashed and read; `dst` written and hashed twice more; a frame written and read | 0.8 | 1.4, with the next |
| the codec's and the adder's arithmetic | 0.3 | |
| the kernel's TCP, of which two copies | 0.3 | 0.7 |
| logic, allocation and page faults | 0 | 0.8 |
| sleeping and waking | 0 | 0.4 |
| | **1.9** | 3.9 |

Busy relays need four copies in the kernel and two of their own, about 0.8. They spent 40% in the kernel's sockets, 16% on sleeping and waking, and 12% on each packet's hash and tag.
The hashes that a host's AEAD tag makes needless are 1% of it, since they run in the cache. Those that cost, 8%, are of `src` and `dst`, and are promised.

## Why the wide shape had grown dearer

Runs of one binary differ by a fifth on a busy machine. So two binaries ran **at the same time** on the same five cores, and their ratio was taken: it repeats to 1 or 2%.
The shape was three of Larkspur's sites at `--scale 56 --relays 5 --hosts 1 --lane-mbps 25`, whose lanes have the wide shape's rate and batches. 9915f0c4 cost its relays 1.09 of bfd7c2bb's, and its hosts 0.99.

| Of those nine points, by the two profiles | |
| --- | --- |
| reading `/proc` ten times a second, for the trace | 3 |
| the trace's own counters, in the tick | 1 |
| sixteen source ports, against one. Slow lanes' batches are not split by them | 0.7 |
| a tenth more writes, and what no function shows | the rest |

## What each change gains

*Idle* is `bench/costs.py --steps 3` on 32 idle virtual cores of an AMD EPYC, alternating. *Paired* is as above, the median of two to four pairs.

| Change | Measure | Before | After |
| --- | --- | --- | --- |
| bursts, and tasks and writes by their reader | idle, `busy`: relays | 3.34, 3.03, 3.37 | 2.80, 2.57, 2.91 |
| | hosts | 4.02, 3.76, 3.89 | 3.19, 3.20, 3.43 |
| | sync, s | 2.65, 2.61, 2.60 | 2.59, 2.61, 2.60 |
| that, and at most 1 ms of work in a round | idle, `host`, Gbit/s | 6.9, 8.5, 7.7 | 10.3, 10.9, 10.8 |
| the heap's start in huge pages | paired: relays; hosts; a relay's MB | 1; 1; 33 | 0.94; 0.98; 36 |
| ticks on one goroutine, whose stack stays grown | paired: relays; hosts | 1; 1 | 0.98; 0.98 |
| `/proc` read every 400 ms (250 was kept) | paired: relays; hosts | 1; 1 | 0.98; 0.96 |

The bound on a round's work was not timed alone in `host`, and showed nothing in `busy`. It is aimed at [relays that nap at a load which never gets them a second processor](rounds.md#one-relays-rate-varies).

## The endpoint's lock

At 9 Gbit/s a host used four cores, had tasks waiting for 76% of the time, and its relays bounced hundreds of chunks for want of a reader. More processors, relays or TCP lanes changed little, and four hosts carried 15.
The lock is held for 14% of a host's CPU, about 19 µs a chunk. But Go's mutex lies idle while its next holder is woken. Five goroutines that hold it for 30 µs in 100 kept it busy for only 48% of the time.

| | That test, % busy | `host`, Gbit/s | Chunks bounced |
| --- | --- | --- | --- |
| a plain mutex | 47, 49 | 6.1, 8.2 | 589, 293 |
| one goroutine takes the others' turns (8d4d0ae5 has it, with the next row's batches) | 60, 58 | 7.0, 8.7 | 0, 193 |
| batches of 16 tasks, and bursts of 768 KiB for a reader that is behind | | 5.7, 9.6 | 0, 47 |
| both of those | | 9.0, 9.4 | 81, 22 |
| spinning for up to 100 µs | 86, 76 | 7.7, 9.0 | 40, 0 |
| **spinning, and the batches** | | 10.5, 12.3 | 17, 24 |

That machine lost 13 to 25% of its processors to other tenants, but for the very last run, so trust the bounces more than the rates.
Spinning has a price: on five cores that could not hold the test, hosts cost 6% more, in one run. Hosts on one or two processors do neither.

## What gained nothing

| Tried | Result |
| --- | --- |
| sealing straight from the tensor, which needs a packet of two sealed parts | 0.31 s/GB for 0.36: the miss moves into the cipher. That is 1.5% of a host, so it was not built |
| huge pages, or fetching each page's first line, for cold chunks | within the noise of that same loop |
| a batch may run to twice its size to finish a frame; no acknowledgement in mid-frame | paired: 0.99; 0.99 |
| rounds of 8 ms | paired: 0.92 and 1.08, and steps 2.5% longer |
| a port's writer yields before it writes; `/proc` read without telling the scheduler | paired: 0.99; 1.01 |
| an acknowledgement for 320 packets and not 128 | idle, busy relays: 2.71, 2.83, 2.56, within the range above |

We had expected a light relay's cost to follow its count of writes. It hardly does. It makes about three in a round, each by other code, on caches that have gone cold.

## What stands in the way

- **Light relays.** Rounds and the scheduler are about 18%, the runtime's monitor 5%, and the site's own talk about a third: of 39,000 writes to the LAN, 5,600 had a chunk, 10,000 were credit, 8,000 checkups, and 7,000 reports, bulletins and plans.
  Only fewer relays at work would end that, and the wide shape asks by `--lane-mbps 25` for nearly all of them. At the default, a trunk of its rate has one lane already.
- **Busy hosts.** AES-GCM has no VAES in the standard library, and [we keep no cipher of our own](one-writer.md); one would save about a tenth. A chunk is encoded 300 ms before it leaves, so it goes to memory and back: about 6%.
- **One host.** 25 Gbit/s each way needs about 11 cores at each host and 22 for the relays, which 32 cannot hold. The lock would be full at about 20: its time is in cache misses on messages, flights and their maps, none over 1% of a host.

## Small frames

Buffers had been fitted to frames of over 2 KiB. But a slice of zeros compresses to 150 bytes, and a fast lane's queue was full at 1.3 MB of those, where credit allows 8.
Once an eighth of the queue is used, it now moves such frames to buffers of their own size. Only a unit test has shown either.
