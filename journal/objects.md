# Sending one object to many sites

Receivers pull pieces from the origin and from each other, by the downloads that already served `Fetch` and a returning site. No tree is planned.
We chose this because nobody then depends on a slow receiver, and a late one, a restarted one and a repair are all the same case.

## The problem

Checkpoints and new weights went by a blocking broadcast, which needs every receiver, or by one tunnel for each site, which sends five copies over the origin's links.
The aim: Larkspur's five other sites within 1.25 times the floor plus 0.5 s, in 1.1 times the least bytes, with a step beside it at most 10% slower.
The floor is the time until every cut between the origin and other sites has carried one copy, at the links' raw rates.

We did not build the other design, pushing down planned trees. It saves a round trip a hop, but a tree waits for its slowest inner host, and it needs the pull anyway for repairs.

## What is shared, and what is not

Objects and blobs have the same messages, uploads, digest, record of who owes which piece, and giving up on a silent peer. An object's receiver has its own rules
for which piece to ask for and how many (`pick.go`), and stores outside the endpoint's lock. `Fetch` and states still ask in order, and pass nothing on: each has one receiver.

**Nothing is read ahead.** The origin hashes each piece as it first sends it, and gives the digest last. `Publish` copies its data while the first pieces leave, from Python too,
where the agent reads a memory file that is still growing. A Python subscriber maps what the agent wrote. The price is that a hash taken late cannot show an earlier change.
So `Publish` always copies, and a file's times are checked after every read.

## What each rule gains by itself

In the simulator at `3bf011e1`, which has each behind a switch: Larkspur at 1/20, 150 MB, each site as the origin at four points of the traces (`TestObjectTimes`).
Means of those 24, with one thing changed in each row. The floor is 1.56 s and the limit 2.45 s.

| | seconds | bytes | |
| --- | --- | --- | --- |
| all rules | 2.45 | 1.077 | |
| peers are not told what has been asked for | 2.59 | 1.077 | our reading: near neighbours then fetch the same piece across an ocean |
| a random piece, not the rarest of eight | 2.55 | 1.077 | 32 was no better than eight, in six runs |
| no parity for the last pieces | 2.54 | 1.074 | |
| parity from 2.5 windows before the end, not 1.5 | 2.37 | 1.084 | we took 2 |
| the origin waits to be asked | 2.52 | 1.077 | |
| far peers may be asked for the last pieces | 2.45 | 1.077 | the rule against it was removed |
| a queue of 50 ms, or of 200, not 100 | 2.45, 2.48 | 1.074, 1.080 | |

With `2f6b9983` it is 2.41 s, and 8 of the 24 miss their limit. The links are full in the middle. What is lost is half a second until the second hops run,
0.3 s at the end, and the 7% of headers and repairs.

Networks that it was not tuned to, at `4e6804ee`, with up to six origins each. All are 300 MB but the first:

| | seconds | limit | origins that miss | bytes |
| --- | --- | --- | --- | --- |
| larkspur, 1,500 MB | 16.6 | 19.4 | 0 of 6 | 1.065 |
| rough | 4.36 | 4.42 | 2 of 6 | 1.089 |
| sixteen | 2.96 | 2.71 | 6 of 6 | 1.088 |
| cloud, whose floor is its narrowest uplink's | 4.12 | 4.79 | not counted | 1.070 |
| corpus 7; 8 | 35.1; 26.9 | 42.0; 31.8 | 0 of 4 | 1.087; 1.073 |
| corpus 11; 14; 21 | 8.20; 11.2; 24.9 | 8.66; 12.0; 26.0 | 3 of 15 | 1.18; 1.22; 1.105, not explained |

A bound of 1.15 on all bytes failed in our own first test, with two receivers a site on links of 2 MB/s: 1.19. Each piece crossed once, and the rest was news, parity and headers.
The test now bounds only the pieces, and sends 40 MB in place of 24.

## On real processes

`e2e/sending/sending.py` at `ea0365ab`: Larkspur at 1/20, four relays a site, 32 cores, all six sites on one disk. Three runs; in the first the machine's host was busy.

| | seconds | limit | bytes | largest agent, MiB |
| --- | --- | --- | --- | --- |
| cp, 600 MB | 7.09, 6.95, 6.86 | 7.85 to 7.91 | 1.064 | 68 |
| Go, 600 MB | 6.50, 6.55, 6.34 | 7.38 to 7.45 | 1.08 | |
| Python, 600 MB | **8.21**, 6.50, 6.31 | 7.33 to 7.44 | 1.07 | |
| cp, 150 MB | **2.96, 2.82**, 2.74 | 2.76, 2.76, 2.74 | **1.104**, 1.078, 1.077 | 57 |
| Go, 150 MB | **3.05, 2.40, 2.47** | 2.26, 2.26, 2.39 | 1.07 to 1.095 | |
| Python, 150 MB | **2.19**, 2.20, 2.20 | 2.16, 2.26, 2.26 | 1.08 | |
| cp, 1 MB | **0.71, 0.66, 0.69** | 0.53 | **1.27**, with the idle links' | 23 |
| Python, 1 MB | 0.37, 0.46, 0.44 | 0.53 | **1.2**, likewise | |
| cp, 10,000 files of 15 kB | **8.07, 8.38, 5.97** | 2.3 | **1.13 to 1.21** | 100 |

Go's 150 MB was its hosts' first object, so the receivers had yet to agree keys with each other; Python's followed a copy. `cp` also dials, syncs, and waits for the answer.
A copy of 1,200 MB at 1/50 left the largest agent at 61 MiB. On four cores of an overloaded machine every size missed: that one took 41.7 s (35.4), and 150 MB at 1/150 took 14.9 s (13.3).

**Small files miss.** With no network at all, five receivers on one disk took 3.3 s for those files. Starting the disk only for large files made it 2.7 s, and one `syncfs` first gained nothing.
On the overloaded machine at 1/150 they then still took 28.6 s, against those 14.9 for one file. The list of files also travels whole before any piece does.

## A step beside it

With the background's usual twentieth, 18 pairs of simulated steps were 3.4% slower beside an object. Real ones were worse: 13 to 29% in the runs above, at different points of the traces.
So we paired them, eight steps a run, at 1/150 on four cores of a busy machine:

| | mean step of each run | |
| --- | --- | --- |
| alone | 2.42, 2.61, 2.45, 2.47 | |
| a twentieth of the links that steps wait for (`6382912f`) | 2.91, 2.80, 2.67 | +12% |
| a fortieth of every link among a stepping job's sites (`f8fa1fd2`) | 2.51, 2.56, 2.56 | +2%; the copy moves 3 MB in a step of 20 MB, not 4 |

Only the simulator has the two halves apart: every link at a twentieth gained nothing (3.7%), and with the fortieth it was 2.0%.
We had guessed that the cost was the step's meeting full queues. An object that ends as the step begins costs 1%.

## Faults

- `TestObjectSeeds`, 2,000 seeds with 19,523 faults, and disks that are slow, full or changing: 6,632 exact copies, 689 failures that each had a cause, none wrong or stuck.
- Real processes, 30 rounds at `4e6804ee` and 14 at `2f6b9983`: 209 exact copies of a folder, 11 reported as failed, 221 exact versions, none wrong. Nothing cut a disk's power.

Three mistakes were found on the way:

1. An origin that failed while reading the only pieces that had been asked for never said so, and a subscriber waited for ever. The simulator's judge had excused everyone once the origin was gone.
2. A store to a dirty mapped page changes a file and not its times, so a copy could be torn with no error. If the kernel grants no read lease, something may be writing, and the origin now reads everything twice.
   Syncing the file first would do on a disk, but not on tmpfs, and it delays the start.
3. An independent check found that a link in a folder's place was noticed only after all had been sent.
