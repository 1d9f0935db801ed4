# Where the time goes: the main job on 492 machines

**The question, written before any machine was started.** Larkspur's real shape, six sites of 40 relays and 64 hosts, has never run with a machine for each.
Where does a step's time go there, which machines come last and why, and what gives way under faults, small steps and ten gigabytes?
One machine cannot say: 32 cores carry a quarter of the rate, and all its processes are equally fast. The fewest machines that answer it are the shape's own 624.
No more than 500 machines could be had, so each site had 42 hosts in place of 64, and each host half as many bytes again.

**The answer: 4.72 s, which is 2.6 times the limit.** Nearly a third of a step is spent waiting for the last tenth of the hosts.

This is bfd7c2bb on 492 virtual machines, none of them swapped: relays of 3 cores and hosts of 2. Links had Larkspur's delays, losses and mean capacities, an MTU of 9,000 and `lane_mbps: 200`.
Packets passed through software tunnels on the machines' own cores, and processors differ by up to a factor of two. All 58 steps were checked in full, and were right at every site.

## Where the time goes

Means of the eleven steps of 3 GB that had no fault, from three runs. They took 5.16, 4.63, 5.98, 3.80, 3.53, 5.45; 5.07, 4.02, 3.41; 5.36 and 5.48 s.

**The limit is about 1.8 s.** The links allow 1.89 s for raw bytes. These gradients shrank to 0.80, and the longest trip is 0.09 s, which makes 1.6.
By plain TCP between neighbours, Virginia's relays carry 47 Gbit/s in all, and must pass about 80 Gbit: 1.7 s and the trip. The slowest hosts carry 0.2 to 0.4 Gbit/s, and need 1.2 to 2 s for their own 57 MB.

| Seconds after the last host entered | Half of the hosts | 90% | The last |
| --- | --- | --- | --- |
| has submitted its shards | 0 | 0 | about 0.1 at most |
| holds its whole result | 2.52 | 2.98 | **4.41** |
| knows the commit | 4.63 | 4.66 | **4.72** |

| Share of processors, until 90% held their results | Braid | Kernel and tunnel | Stolen by other tenants | Disk | Idle | Mbit/s sent |
| --- | --- | --- | --- | --- | --- | --- |
| hosts | 15% | 23% | 17% | 0 | 44% | 270 |
| relays | 9% | 32% | 16% | 0 | 43% | 650; the busiest 2.1 times that |

By their step logs, hosts waited 2.65 s for data, 1.94 s for others' votes, and 0.08 s for anything else.

![When hosts held their results, and how that follows the slowest host](time-on-492-machines.png)

**Why the last were last: slower machines.** The hosts of one number, a *column*, finish together. In all eleven steps the last column had a host that was at most 10% idle, and in nine it lost about 70 to 80% of its processors to other tenants.
Most other hosts of its site had long finished. It had sent about as much as they, and received up to 126 MB where 57 would do.
Had it been a leaf of every tree at the same rates, it would have finished after about 2.8 s (an estimate). To gain more it must own fewer bytes, or spend less on each.
The first host's step log named another site than the slow host's in all eleven.

**Why the first half took 2.5 s** was not shown. [A model](uneven-machines.md#why-the-first-half-took-25-s) later gave the same figures from relays that were nearly full, and unequal. These are signs:
- Links carried 75 to 95 of their 127 Gbit/s in mid-step.
- 28,600 messages were sent again in a step of some 520,000 chunks.
- Relays were called sick about 50 times a run. Up to ten of the 30 links were called shared, though they had no tenants; their shapers give each machine a queue of its own.

## Pushed further

| What | Seconds | The limit |
| --- | --- | --- |
| a tenth of the relays die in mid-step, every lead among them | 6.3; half of the hosts held results at 3.9, against 2.3 | about 1.9 |
| the next leads then pause; the controller then dies; the step after | 5.0; 5.2; 4.9 | |
| one relay dies; one host shares its cores with busy threads | 3.9; 3.9: no cost that shows | |
| **16 relays a site,** so that they are the limit | **5.2, 9.7, 8.7** | about 3.3 |
| 16 hosts a site | 8.8, 5.3, 4.7 | not counted |
| 4 MB: the median of 25; the worst | 0.47; 0.57. Results are held at 0.20 | 0.09 |
| 100 MB: the median of eight; the worst | 0.76; 0.85. Results are held at 0.51 | 0.15 |
| 10 GB | 10.3, 10.2 | 5.7 |

Large steps here count from the median entry, since the checker made starved hosts enter late: by up to 1.8 s, and with 10 GB by up to 4.3.

**With 16 relays the cluster collapses.** In the second step the links' rate fell from 48 to 17 Gbit/s, their believed capacity from 85 to 37, and their lanes from 395 to 122.
178,000 messages were sent again, and relays were called sick 146 times in the run. The scenario `full-relays-wide` shows the same on one machine.

## How it was measured

A Go client on each host timed every phase, and checked each sum with its own arithmetic. A meter on each machine sampled its processors and its network, and struck the faults.
The gradients were real ones, in float32. Phases count from the last host's entry, on clocks that agree within tens of milliseconds.

## What follows from it

| The table shows | So |
| --- | --- |
| a tail of 1.4 s, behind one slow host in each step | spread the slow ones' work: hosts get work by their capacity, and siblings add for them |
| a collapse when relays are the limit | relays carry by weight, and only a broken one is shunned |
| 0.3 s from the last result to the commit; 0.27 of a small step's 0.47 | change how they coordinate: votes ride with the data |
| machines that were 44% idle, and a first half that is not explained | measure it: every node keeps a record of each step |
