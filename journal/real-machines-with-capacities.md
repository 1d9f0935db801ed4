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
