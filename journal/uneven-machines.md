# Uneven machines in the lab

**Decision.** The lab and the simulator have stolen time and a limit on packets, and the corpus draws machines as well as links.
With those, one machine shows what [492 real ones](where-the-time-goes.md) did: the tail, the collapse, and the slow first half.

Times are mean sync in seconds, of three steps unless said. All are of bfd7c2bb's data path, before any work on machines' capacity.

## The faults

`starve` stops a process but not its kernel, which goes on receiving, acknowledging and sending. Under a hypervisor both stop.
So `steal` gives a machine one slice in every 20 ms, at a drawn place, and its card and its limit on packets run on the machine's own clock.
The schedule is a function of the time alone, so the emulator's threads and the signals follow it with no lock.

| Two sites, at scale 50 | Least | Real processes | Simulator |
| --- | --- | --- | --- |
| a host handles 500,000 packets a second | 2.7 | 3.21 | 3.20 |
| it handles 2 million, with 75% of its time stolen | 2.7 | 3.47 | 3.18 |
| both relays of a site are like that | 2.7 | 6.66 | 5.93 |

**Stolen time alone does nothing in a model.** At a small scale, or in virtual time, a process needs almost no processor. It must have a card or a limit on packets to lose.

**A limit on packets does not scale.** The first `busy-relays` used one at scale 100, which left a relay 4,800 packets a second. Tables, heartbeats and acknowledgements do not shrink with the scale.
The simulator's step never ended, and real processes took 56 s, on four full cores. That scenario now uses cards, and `packet-bound` runs at scale 25.

**The simulator was wrong in two ways.** It struck only the first of a fault's targets, and cured all of a machine's faults when one ended.
And each frame, however small, waited out a slow card's queue before the next began, so control frames starved chunks. A scenario's card now has a window. Drawn seeds of the older families keep the old card, and their traces.

| | Real processes | One frame at a time | **A window of one chunk** | Of two |
| --- | --- | --- | --- | --- |
| `two-slow-hosts` | 7.0 | 5.83 | 5.91 | 5.88 |
| `noisy-tenth` | 3.9 to 4.2 | 3.78 | 3.78 | 3.55 |
| `full-hosts` | 6.0 to 6.5 | 6.01 | 5.16 | 5.08 |
| `hot-shards` | 3.2 to 3.9 | 3.04 | 2.75 | 2.79 |
| `full-relays-wide` | 11.0 to 12.3 | 9.36 | 10.19 | 10.51 |
| `full-relays` | 3 to 7 | 3.05 | 2.63 | 2.82 |

The old card was nearer on `full-hosts`, by accident. The simulator's TCP loses nothing at a full card, so it is 10 to 20% too kind, and on `full-relays` it misses the collapse. Confirm a gain on real processes.

## The tail and the collapse

| | Least | Half of the hosts | 90% | The last | Sync |
| --- | --- | --- | --- | --- | --- |
| 492 machines | 1.8 | 2.52 | 2.98 | 4.41 | 4.72 |
| `stolen-host`, simulator, old card | 1.7 | 1.70 | 1.84 | 3.81 | 3.96; real processes on four busy cores took 5.47 |
| the same with one host stolen throughout | | 1.74 | 1.87 | 2.56 | 3.75, then 2.17 and 2.15 |
| 16 real relays a site | 3.3 | | | | 5.2, 9.7, 8.7 |
| `busy-relays`, simulator, old card | 3.6 | 15.5 | 18.2 | 18.3 | 26.3, 18.8, 10.7 |

One steadily slow host is spared after its first step, so the real tail needs a host that changes, or two in a column. `busy-relays` collapses harder than the real cluster did.

## Why the first half took 2.5 s

`uneven-machines` has Larkspur's mean links. Its ten relays and seven hosts a site stand for 40 and 42.
A real relay carried about 1.2 Gbit/s by plain TCP. A host's 0.6 is an estimate, from the 270 Mbit/s that it sent while 38% busy.
Speeds are drawn from 2/3 to 4/3 of the mean, and stolen time from an exponential with a mean of 17%, up to 50%. So it leaves out the hosts that made the tail.
These are from the simulator, at scale 25 with 0.80 of the bytes. The least time is 1.61 to 1.68 in every row.

| Limits besides the links | Half of the hosts | 90% | The last | Bytes sent again |
| --- | --- | --- | --- | --- |
| none | 1.79 | 1.87 | 1.96 | 0 |
| a shaper with a queue for each relay | 1.92 | 2.03 | 2.06 | 0.1% |
| stolen time alone | 1.80 | 1.85 | 1.89 | 0 |
| hosts, all alike | 1.95 | 2.07 | 2.25 | 0 |
| hosts, uneven | 2.29 | 2.72 | 2.94 | 0 |
| the same capacities, by stolen time | 2.30 | 2.66 | 2.92 | 0 |
| relays, all alike | 2.17 | 2.24 | 2.29 | 0.1% |
| relays, uneven | 2.47 | 2.59 | 2.65 | 5.4% |
| the same capacities, by stolen time | 2.62 | 2.77 | 2.87 | 6.3% |
| **uneven relays and hosts, by stolen time** | **2.68** | **2.92** | 3.11 | 3.4% |
| two other draws of that | 2.82; 2.93 | 2.93; 3.02 | 3.01; 3.15 | 4.9%; 5.0% |
| the first, with the shaper | 2.62 | 2.86 | 2.99 | 4.5% |
| **492 machines** | **2.52** | **2.98** | 4.41 | 5.5% of chunks |

**The relays are the likeliest cause.** They were only just enough in all, and unequal. Being nearly full costs the median host 0.4 s, being unequal 0.3 more, and losing time in slices 0.15.
Unequal relays alone bring the real cluster's resends. Unequal hosts cost 0.5 s by themselves, but little more beside the relays.
The shapers, which were a suspect, cost 0.1 s alone and nothing beside the rest. Machines were 44% idle on average because the slower ones set the pace.

This is a model that gives the same figures, and no measurement of the cluster. Each row is one world of three steps, and a step varies by about 0.2 s.

## Links

| | Least | Real processes | Simulator |
| --- | --- | --- | --- |
| `bond` | 1.4 | 6.00 | 6.05 |
| `sprayed` | 1.4 | 2.56 | 2.53 |
| `shaped-udp` | 1.4 | 15.8 | 15.1 |
| `flow-limit` | 1.4 | 6.20, 3.19, 1.70, 1.72 | 6.20 throughout |
| `congested-routes` | 1.4 | 1.66, 15.8, 7.3, 16.1 | 1.58: its one lane drew a clear route |
| `metros` | 1.3 | 5.82, at scale 100 on four busy cores | 2.77 |

These are of four steps, but for `metros` on real processes. A simulated lane has one pair of ports and no TCP, so it cannot show a cure that uses either.

A packet waits for the slowest of its queues, each counted from the moment that it set out. Queues in series were considered and not built: the emulator decides a packet's whole fate at once,
so one that had waited on a congested route would hold a shared queue against packets that come before it.

## The corpus's baseline

Seeds 1,000 to 1,109 of each family, on 534bc916's data path. Time over the least time:

| Kind | Networks | Median | Worst tenth | Worst | Within 1.6 |
| --- | --- | --- | --- | --- | --- |
| slow hosts | 10 | 1.43 | 1.94 | 2.30 | 70% |
| full hosts | 10 | 1.51 | 1.95 | 2.08 | 60% |
| stolen hosts | 10 | 1.24 | 1.45 | 1.53 | 100% |
| slow relays | 10 | 1.35 | 1.56 | 1.77 | 90% |
| full relays | 10 | 1.93 | 3.99 | 7.50 | 30% |
| changing | 10 | 1.57 | 1.85 | 1.87 | 60% |
| some sites | 10 | 2.03 | 2.79 | one did not end | 40% |
| blinking | 10 | 1.42 | 1.46 | 4.88 | 90% |
| metros | 10 | 1.44 | 1.93 | 2.13 | 60% |
| routes | 10 | 2.18 | 3.72 | 3.83 | 40% |
| flow limits | 10 | 1.81 | 2.30 | 3.13 | 30% |
| **hard** | 110 | 1.46 | 2.43 | | **60%** |
| **links,** the first family | 110 | 1.36 | 1.77 | 5.15 | **77%** |
| of those, on weak processors, which the least time does not count | 21 | 1.38 | 2.57 | 5.15 | 66% |

The goal is 90%. The first step of `hard-1040`, whose least time is 15.9 s, had not ended after the simulator's minute.
