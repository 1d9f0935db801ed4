# The main job on real machines, with capacities

**The questions, written before any machine was started.** [Relays'](full-relays.md) and [hosts' capacities](host-capacity.md) were built on a lab that imitates slow machines, and `full-hosts` showed that the imitation can mislead.

1. Do they shorten the tail on machines whose processors really are stolen, and does a site with too few relays still collapse? Where does the time go now, and does `braid why` agree with a separate meter?
   A quarter of [the full size](where-the-time-goes.md) answers this: 10 relays and 11 hosts a site, with a quarter of the bytes and of each link, so that each machine has the same load.
2. After the changes that follow from that, how long does the main job take at full size, beside bfd7c2bb? The tail and the commit grow with the number of hosts, so no smaller cluster says.
3. Asked after the first was answered: in mid-step the links carry 65 to 85% of their capacity, with machines half idle. Which rule holds them back? The lab's machines have no such noise, so each suspect is switched off in turn, at a quarter of the size.

## A quarter of the size: no gain yet

126 virtual machines, none swapped: relays of 3 cores and hosts of 2. The links had Larkspur's delays and losses, a quarter of its mean capacities, and an MTU of 9,000; the gradient was 750 MB.
Packets passed through software tunnels on the machines' own cores. Every step was checked in full at every host, and was right. The least time is about 1.6 s.

| Sync, s, in the order run | Steps | Mean | Half of the hosts held results | Chunks resent, of about 130,000 |
| --- | --- | --- | --- | --- |
| bfd7c2bb | 3.19 2.55 2.53 2.33 2.56 | 2.63 | 2.21 | 383 to 3,277 |
| 9915f0c4 | 2.94 2.60 2.63 2.61 2.51 | 2.66 | 2.29 | 222 to 1,234 |
| bfd7c2bb | 2.63 2.66 2.82 2.86 2.68 | 2.73 | 2.06 | 1,117 to 3,141 |
| 9915f0c4 | 2.75 2.65 2.64 3.01 2.83 | 2.78 | 2.13 | 226 to 1,694 |
| 9915f0c4, with 4 relays a site, whose measured capacities allow 2.6 | 3.80 3.80 5.19 | 4.26 | 3.32 | 1,303 to 2,686 |

These machines were kinder than the 492: they lost 10% of their time to other tenants, against 17%, and few hosts lost over 60%. So there was little tail to cut: 0.05 to 0.1 s, and 0.3 to 0.65 s where a host lost two thirds of its time.
Such a host was already a leaf. Too few relays no longer collapse: the trunks kept 114 to 117 of their 120 lanes, and no relay was called sick. Nearly every resend there was a needless timeout.

`braid why` answered in 0.9 s, and its phases and shares of processors agreed with a separate meter's within 0.03 s and two points. Its rates were three times too high, since a packet passed three devices. It now counts the busiest.

## What holds the links back

The links are full from 0.2 to 0.6 s into a step, and then carry 65 to 85%. On 126 other machines, each suspect was switched off alone for five steps. The error is about 0.06 s.

| | Half held | Sync | Resent |
| --- | --- | --- | --- |
| as it is, three times | 2.13, 2.22, 2.17 | 2.54, 2.61, 2.53 | 535, 545, 412 |
| a window 0.5 s longer | 2.38 | 2.75 | 535 |
| 0.15 s shorter; 0.27 s shorter | 2.32; 2.24 | 2.67; 2.65, each with one slow step | 250; 176 |
| relays are never measured | 2.10 | 2.67 | 1,549 |
| hosts are never measured | 2.15 | 2.60 | 732 |
| links keep a queue of 30 ms, and not 12 | 2.17 | 2.54 | 1,337 |
| one source port | 2.25 | 2.64 | 698 |
| every relay on every link | 2.22 | 2.61 | 727 |

I had expected the window or the new weights, and it is none of these. The links were steady, but their measured capacities were not: 100 to 300% of the truth as a step began, and then 65 to 135%, with a period of about 0.6 s.
Thin links lost 7 to 36% of their packets meanwhile. These shapers give each sender its own queue and an equal share, and can be passed briefly.
A plain token bucket of 150 ms does not imitate them: the simulator takes 2.07 s with one, and 2.13 without.

## The rate control's answers

**The question, written first.** Lanes now take a fall from their arrivals, the planner allows for swings, and a link may be held to its level. All were tuned on an imitation of these shapers. Do they gain on the real ones, or mistake machines' stalls for falls? A quarter of the size again.

| In the order run | Sync of five steps | Mean | Half held, in steps 2 to 5 |
| --- | --- | --- | --- |
| 9915f0c4 | 2.85 2.69 2.47 2.45 2.42 | 2.58 | 2.12 |
| a87331ba: falls from arrivals, swings, credit by reckoning, bursts | 2.74 2.49 2.40 2.27 2.26 | 2.43 | 2.04 |
| that, with [the level](shapers.md) | 2.64 2.31 2.31 2.27 2.23 | 2.35 | 1.95 |
| 9915f0c4 | 2.78 2.40 2.36 2.38 2.39 | 2.46 | 2.08 |
| a87331ba | 2.85 2.47 2.56 2.54 2.60 | 2.60 | 2.08 |
| with the level | **3.53** 2.43 2.70 2.28 2.36 | 2.66 | 1.99 |

The level keeps beliefs at 97 to 110% of the truth, and brings the bulk about 0.1 s forward. The means do not show it: they follow one or two starved hosts, and the first step, which is dealt out on probes that the shapers let through.

In two of the six runs, one of them on 9915f0c4, a link was first measured at under a tenth of its capacity, on two relays that lost a third of their time. It had reached only 15 and 35% after five steps.
I blamed its trunk of one lane, and was wrong: with four, the simulator finds such a link no sooner. It has no peak to come back to, so it is never probed as a starved one, and takes three steps even on idle machines. That is not mended.

## Full size: fewer resends, and no gain

492 virtual machines, none swapped: 40 relays and 42 hosts a site, `lane_mbps: 200`, an MTU of 9,000, and the whole 3 GB. ba1637a0 and bfd7c2bb ran alternately. Every step was checked at every host, and was right.
Times are from the median host's entry. **The least time is about 1.6 s:** the links' mean capacities, with compression and a trip. Plain TCP showed that a site's relays carry 46 to 55 Gbit/s, so they do not bind; the slowest hosts carried 0.22 to 0.3.

| Sync, s | Steps | Mean |
| --- | --- | --- |
| bfd7c2bb | 3.94 2.89 2.86 2.77 | 3.11 |
| | 3.69 3.53 2.97 2.78 | 3.24 |
| | 2.95 2.77 2.61 3.20 | 2.88 |
| ba1637a0 | 2.94 2.92 3.06 2.60 | 2.88 |
| | 2.94 3.07 4.05 2.94 | 3.25 |
| | 2.90 2.81 4.79 3.80 | 3.58 |

**That is 3.24 s against 3.08, or 1.05 of bfd7c2bb's time, where the limit is 0.65.** These machines lost about 10% of their time to other tenants, and [the first table's](where-the-time-goes.md) 17%, so its 4.72 s is not to be compared.

| Hosts that held their results | Half | 90% | The last | Step ends | Chunks resent, of about 520,000 |
| --- | --- | --- | --- | --- | --- |
| bfd7c2bb | 2.26 | 2.40 | 2.83 | 3.08 | 8,000 to 12,900 |
| ba1637a0 | 2.14 | 2.34 | 2.98 | 3.24 | 1,550 to 2,010 |

| Up to the 90%, by `braid why` | Braid computes | Others, with the tunnels | Stolen | Disk | Idle | Mbit/s |
| --- | --- | --- | --- | --- | --- | --- |
| hosts | 15 to 16% | 27 to 28% | 9 to 12% | 0 | 45 to 49% | about 350 |
| relays | 8 to 9% | 34 to 36% | 10 to 11% | 0 | 44 to 47% | about 840 |

Hosts waited 2.15 s for data, 0.4 to 1.2 s for the last vote, and 0.08 to 0.21 s for the decision.

**Why the last were last.** Each of the three worst steps waited for one host that lost 70 to 75% of its time. It still took in 91 to 115 MB and sent 65 to 77, where about 60 would do.
The slowest hosts of bfd7c2bb's runs passed 100 to 160 MB, but seldom lost over 67%, so three runs each do not tell whether the longer tail is the code's or the tenants'.
Such a host must still pass its own pinned shards, and only [dealing them](dealt-groups.md) or less CPU for a byte can shorten that. The bulk is 0.5 s over the least, the tail 0.6, and the commit 0.2 to 0.28.

| Also, on ba1637a0, one run each | Sync, s | Limit |
| --- | --- | --- |
| a step of 4 MB; bfd7c2bb took 0.44 | 0.46 | 0.33 |
| 16 relays a site, whose measured capacities allow 2.40; bfd7c2bb took 5.2, 9.7 and 8.7 on the first table's machines | 4.13 4.27 3.62 | 3.6 |
| three steps with no fault | 3.04 3.31 2.51 | |
| then a relay dies; a host is hogged; a tenth of the relays die; the leads pause | 2.62; 2.74; 2.99; 3.00 | 0.6 more, for the tenth |

`braid why` answered in 1.4 to 2.6 s, and named the starved host in the slow steps. Its times were within about 0.1 s of the separate meter's, but for one step: 3.70 against 4.05.

## Dealt shards, calendars and rises

**The question, written first.** The worst steps above wait for one starved host. Do [dealt groups](dealt-groups.md) cut that tail where processors really are stolen, or do such spells pass too soon?
And do [calendars](calendars.md) and the probing of rises, both tuned in the simulator, gain or lose behind real shapers? A quarter of the size answers both.

126 new machines as before, none swapped. The code was 4ea1938e merged with 3427eb18 and ee767454, so it had diversions, and also a trial of one goroutine for a busy host's turns that was then removed.
Each run had six steps of 750 MB and then eight of 50 MB, and the three kinds took turns. Every step was right at every host. `braid why` gives the links' least as 1.59 s.

| Mean sync of each run, s | 750 MB | Worst step | Half held; 90%; the last | 50 MB |
| --- | --- | --- | --- | --- |
| bfd7c2bb | 2.75, 2.46, 2.67 | 4.02 | 2.03; 2.18; 2.42 | 0.64, 0.65, 0.68 |
| pinned | **2.43, 2.38, 2.41** | 2.70 | 2.05; 2.16; 2.22 | 0.62, 0.61, 0.67 |
| dealt | 2.44, 2.42, 2.45 | 2.63 | 2.06; 2.15; 2.24 | 0.64, 0.66, 0.59 |

That is 0.92 of bfd7c2bb's time, all of it in the tail, and 1.5 times the least. **The first question was not answered:** these machines lost only 3 to 5% of their time, and no group ever moved.
bfd7c2bb's worst step waited for a host that lost 65%, so part of the gain may be luck. Calendars show no gain here beyond the noise.

| Up to the 90%, in the second pinned run, by `braid why` | Braid computes | Others, with the tunnels | Stolen | Disk | Idle | Chunks waited for links |
| --- | --- | --- | --- | --- | --- | --- |
| hosts | 17% | 34% | 3% | 0 | 46% | 73% |
| relays | 11% | 46% | 5% | 0 | 38% | 85% |

The bulk is 0.46 s over the least, the tail 0.17, and the commit 0.19. So the bulk is what is left, and [its account](calendars.md) is the place to begin.
`braid why` answered within 1.1 s, and its mean sync was within 0.02 s of the separate meter's. It blamed a machine's network in two of that run's six steps, though they were no slower than usual for their place.
