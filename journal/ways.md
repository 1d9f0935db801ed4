# Ports and protocols, by measurement

A lane sends from up to 16 source ports all the time, and weights them by their queues and losses (`udp/ports.go`).
It leaves UDP only for trouble that a TCP connection's pings, sent beside it, do not meet (`lane/comparison.go`).
These replace probation, the turn at many ports, and the rule of one port for each 1.5 Gbit/s.

## The problem

Each old rule guessed a cause from UDP's symptoms alone. Three falls meant a firewall, so a link that blinked was moved to TCP, which bears outages far worse.
Only a link that dropped and never queued could be limited by flow or by protocol, so a bond, a congested route and a shaper all passed for slow links.

Mean sync in seconds, first step included, on real processes in the shapes of `scenarios/FORMAT.md`. Every step was verified.

| | Least | Before | After | Runs |
| --- | --- | --- | --- | --- |
| `blinking-link-of-six` | 1.35 | 6.06, 5.79, 4.71 | 2.74, 2.92, 2.81 | A |
| `blinking-link`, three steps | 1.7 | 7.80, 14.9; one did not end in 55 s | 3.25, 3.07, 3.48 | A |
| `blinking-link`, five steps | 1.7 | 9.74 | 3.24, with the comparison alone | B |
| `shaped-udp` | 1.4 | 15.8 | 2.13, with the comparison alone: 3.39, and then 1.84 to 1.93 | B |
| `bond` | 1.4 | 6.00 | 2.09, with one step of 3.14 | B |
| `flow-limit` | 1.4 | 6.20, 3.19, and then 1.7 | 1.81 | B |
| `congested-routes`, twelve steps | 1.4 | 7 to 16 a step | 2.03; 4.59 and 2.61 where all four routes change at once | B |
| `larkspur` | | 2.98, 2.68, 2.72 | 2.86, 2.84, 2.73 | A |
| `policed` | | 3.28, 2.98, 3.07 | 3.17, 3.30, 3.13 | A |
| `gusty` | | 4.22, 4.77, 4.46 | 4.72, 4.48, 4.33 | A |
| `crowded` | | 5.14, 4.71, 5.59 | 5.01, 5.17, 5.57 | A |
| `head-of-line` | | 7.20, 6.75, 6.91 | 6.81, 6.93, 6.70 | A |

A: bfd7c2bb against 6dddaab2, which has other changes too, alternately on 32 cores. The seven scenarios ran side by side and kept about 20 busy, at scale 100 (`crowded` and `head-of-line` at 50), with 3 to 6 steps.
So the last five rows could hide a difference of about 5%. Four of `crowded`'s tenants were read: they had 55 to 77% of their links before, and 58 to 86% after, but for one reading of 36%.
B: one run, on two to four cores of a busy machine. The three rows that the ports cure take their "before" from [the corpus's record](uneven-machines.md).

Timed again on b72119b7 with fewer side by side, three runs each. In the first, the machine's host took some of its cores. `larkspur` and `policed` alternated with bfd7c2bb.

| | bfd7c2bb | b72119b7 |
| --- | --- | --- |
| `blinking-link-of-six`; `blinking-link` | | 2.48, 2.43, 2.45; 3.22, 3.02, 2.90 |
| `shaped-udp`; `bond` | | 2.20, 2.16, 2.16; 2.25, 2.01, 1.89 |
| `flow-limit`; `congested-routes`, six steps | | 1.74, 1.73, 1.74; 1.86, 1.78, 1.77 |
| `policed` | 2.94, 2.56, 2.48 | 2.91, 2.54, 2.51 |
| `larkspur` | 2.49, 2.45, 2.42 | 2.66, **3.72**, 2.42 |

That 3.72 has one step of 9.39 s, which is not explained. A needless trial of TCP would look so. Five smaller runs that logged every trial and block had none, and no such step.

## Ports

The lead still decides one rate. The lane only divides it, so the ports' queues come level and the lead sees one link.
The tests of tenants' shares in `udp/share_test.go` now run with 16 ports, and their limits are unchanged.

Always using 16 ports had [lost before](firewalls.md), 4.38 s against 2.49, where routes differ by 30 ms. Three things cure that. A packet is given its own port's lag before it is called lost.
A longer route's extra delay is taken off before the lead sees it. And acknowledgements time the slow ports too, whose packets are never the newest.

One lane with a real lead, in virtual time: means of eight links of 20 and 60 Mbit/s and 30 to 135 ms, as the share of the link carried after the first 2 s.

| The lead is told | Gains | Bond of four | Its overflow | Bond of 1:4 | Bond of two lengths | Congested routes | Four lengths | Called shared, of 40 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| the newest packet's queue | 0.7, 0.25 | 0.91 | 2.1% | 0.98 | 0.99 | 0.99 | 1.00 | 0 |
| **the same** | **0.5, 0.12** | 0.95 | 1.2% | 0.98 | 0.98 | 0.98 | 1.00 | 1 |
| the same | 0.4, 0.06 | 0.93 | 1.2% | 0.98 | 0.97 | 0.99 | 0.99 | 0 |
| the same | 0.25, 0.05 | 0.93 | 2.5% | 0.98 | 0.98 | 0.99 | 1.00 | 0 |
| the ports' mean queue (d0563246) | 0.7, 0.25 | 0.95 | 0% | 0.98 | 0.97 | 0.99 | 0.99 | 10 |
| the same | 0.5, 0.12 | 0.94 | 0.3% | 0.98 | 0.98 | 0.99 | 0.99 | 10 |

We expected the mean to win, since it is the backlog over the rate. It overflows less, but the lead then finds tenants that are not there. With the first gains the weights swung, with a period of 0.75 s.

- **A trickle keeps to one port,** as do pings and control frames. Spread over all, a lone lost packet took 73 ms to repair, where 60 is allowed. A lag that has not been measured for half a second is now forgotten too.
- **On one route, many ports must act as one.** At first a port's lag came from its last delay, which beside tenants is only the common queue's swing. Loss was reported later, and one test of shares failed.
  Now it counts only once packets have been reordered. In twelve draws of that test, rivals then get the same share with 16 ports as with one: 59.4 to 61.7%, where it asks for 60%. So three of those draws fail with either, because the lead takes about 0.37 of the link when told 0.25.
  Going by the routes' lengths alone lost: a bond fell to 0.23 of its capacity.
- **A port whose packets arrive may still be swallowed.** We first counted it as working, and a firewall that took only its answers was never left. The old test of swallowed ports found that.

## UDP against TCP

- **An outage** counts against UDP only if no ping was late around it. Two such bring TCP in, for 6 to 48 s at a time as before, since pings pass a firewall that work does not.
- **A queue** that five more pings miss than meet is UDP's own. The lead then tries TCP on all lanes at once, and keeps it if it delivers 1.5 times as much. On a healthy link this costs each busy lane one handshake and a few pings a minute.
- **A policer** shows in no ping, since small packets pass it. It still takes 7 s of work with no pause, or now two minutes in all, and a trial that TCP must win by three times.

Two mistakes:

- At first nothing was tried on a link that seemed shared. But a link of 6 Mbit/s, far below the first guess, is often taken for one, and `shaped-udp` stayed at 15.6 s.
- A black hole's losses passed for a policer's. Work then never filled TCP, so the trial never ended, and the link stayed on TCP with no warning. Now the link is measured anew first, and a trial that shows nothing for 10 s is called off.

## What is left

- UDP and TCP never carry at once, though a shaped link would give their sum. The lead would need one rate for each.
- `blinking-link-of-six` misses its aim of 2.3 s, and `blinking-link` its 3.0. Turning probation off, and nothing else, gave 2.3 to 2.6 and 2.5 to 3.8 a step.
- A shaper is missed if TCP's route is longer than the shortest of UDP's by half the queue, or while the link back is full.
- Where a bottleneck shares by flow, 16 ports get more than one did, and the lane cannot see whom they take it from. That was not measured.
- A relay that only dials out still receives on one pair of ports.
- The simulator's lanes have one port and no TCP, so its corpus shows none of these gains.
