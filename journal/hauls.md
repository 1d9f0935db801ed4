# Hauls that links share

**Decision.** Links between two metros find their common queue by listening for each other's bursts. They are then controlled as one link,
and a job's trees use only one of them. Code: `rate/trial.go`, `rate/haul.go`, `planner/haul.go`, `mesh/haul.go`.

## The problem

In `metros.json` the four links between two metros share one queue. Each took the whole for its own, so plans promised four times the rate and crossed each haul
twice. On real processes a step took 3.0 to 3.2 s where the least is 1.29, and queues dropped 7% of what was carried.

## Options

| Option | Outcome |
| --- | --- |
| Probe the links together, as for an uplink | Not built. It needs each link's own capacity, and those are what is wrong: first probes overlap, and found 0.1 to 1 of the haul. Nor can it tell one haul from one for each sender |
| Correlate queues under load | Not built. The first step would be blind, and a good plan fills all links at once anyway |
| **One floods, and the others listen** | A listener sends two packets a slot, so the queue that it meets is not its own. In the simulator it met 0.7 to 1 of the flood's queue on a haul, and 0 to 1 ms off it |
| Spread trees over all of a haul's links, and allot as for an uplink | Not built for trees. An uplink's capacity is followed over a second or two, and hauls swing as links do |
| **Use one link of each haul** | A copy of the scenario with only those links took 1.89 s in the simulator, against 2.95, with no change to the code. So that was the target |

The planner has one rule for uplinks and hauls: a set of links with one capacity is a row. Finding and pacing are still two rules, since an uplink is
rarely filled by one link, and a haul has no one site that could probe it all.

Sites have no common clock. A flood is announced as so long after its row was written, and a row's age is known to a millisecond within a metro.

## What each change gained

Simulated `metros.json`, mean sync of its first two or three steps, 12 to 16 steps each, ±0.02 to 0.09.

| | s |
| --- | --- |
| before | 2.95 |
| ties, shares, and one link in the plan | 2.03 |
| and no unplanned detour over a tied link, alone | first steps 1.92, from 1.99 |
| and no stars in openings, alone | second steps 1.92, from 2.15 |
| both, with stars that cross each haul once; and a flood may correct a bucket | 1.87 |

Those stars (358d1a82) are gone again. The plan's own trees were as quick for 0.3 and 3 MB, and 0.07 s quicker for a second step.

Keeping results off tied links gained nothing here. With edges kept off them even when jammed, it took the corpus's `hard-118` from 3.4 times its least to 2.0, and `hard-140` from 1.82 to 1.58.

A window longer by 12 ms a hop, since trees are now twice as deep, made steps 0.08 s slower. Three times the cost of height changed nothing.

## On real processes

An idle machine of 32 cores, `--scale 50 --relays 2 --hosts 1`, mean sync of four steps with the first. Every step was verified. The limit is 2.0, and the least 1.29.

| | s | Dropped by queues | Relays' CPU, s |
| --- | --- | --- | --- |
| 9915f0c4 | 3.16, 3.03, 3.01 | 6.5 to 7.2% | 102 to 124 |
| 358d1a82, alternately with that | 1.94, 2.16, 2.18 | 0.8 to 1.0% | 48 to 59 |
| 7c2d5f42, later, with other work merged | 2.03, 2.04, 1.96 | 0.6 to 1.0% | 55 to 69 |

**The limit does not hold.** Ten of the last twelve steps took 1.88 to 2.01 s, and two took 2.24 and 2.35; those two were not traced. The links' totals show one carrier for each haul in every run.
The order of turns is not kept well, so one site of a metro may carry most of its hauls. What that costs is not known, and is the next thing to try: the planner could choose carriers for balance.

## On drawn networks

The corpus's metros: up to three, of two or three sites, with a haul for each pair of them, or for each sender, or none. Links swing, some of them every second. Time over the least, in the simulator:

| | Median | Ninth in ten | Worst | Within 1.6 |
| --- | --- | --- | --- | --- |
| 24 used for tuning: before; after | 1.67; 1.43 | 2.37; 1.68 | 3.75; 1.88 | 45%; 83% |
| 30 unseen (seeds 1000 to 1329): before; after, with other work merged | 1.78; 1.42 | 2.71; 1.61 | 3.38; 2.04 | 30%; 83% |

The aim of nine in ten is missed. Of the slow tuning seeds, the four that were traced all had hauls that swing every second, and two had hauls found late.
Where no sites are near, nothing floods: paired studies of 24 steps gave `larkspur` +0.4 ± 0.7% and `cloud` -1.3 ± 0.7%.

## What we got wrong

- **"The table's rates will do to divide a haul."** They count whole chunks in 40 ms: 0, 1.4 or 2.9 MB/s on a link of 5. Three streams overflowed the haul for all their
  time, and repairs were a third of their bytes (in the commit "Test and describe hauls"). Rows now have what each link has sent, from its slots.
- **"Add what the others sent to the gauge's own."** If they send too much the haul seems larger, and all speed up. They now count at no more than their shares.
- **"The link's own control will do the rest."** After one overshoot it tested for tenants, found the haul's other links, and claimed more than there was. With that test
  off while a haul is contested, the queue holds at 12 ms and repairs are under 1%. Passing `shared` among the links kept false tenants alive for whole runs.
- **"One slot of quiet before the flood is enough."** Jitter of 20 ms tied two independent links. So did one late packet, in one of 200 random seeds. It now takes three calm slots
  and two with the queue, or two floods.
- **"A link's first measure is a fair start."** Overlapping probes left one at 0.13 of 4.7 MB/s, and taught another a bucket that then kept its capacity wrong for a step (2.6 s).
- **"One miss unties."** On real processes a busy relay's delay is taken off a link's, and hid the whole queue.

## What is left

- A haul that no one link can fill, one with under 12 ms of queue, a policer, and one that tenants keep full are not found. Nor is one between sites more than 8 ms apart.
- Floods need a rest of about a second. Relays that start under load find their hauls at the first one.
- Tenants that arrive while several of a haul's links are busy are not tested for, so Braid gives way to them until one link has the haul.
- A member that is narrower than its haul is believed to be as wide, until it carries the work.
- The real-process chaos check does not draw metros; `TestMetroSeeds` does in the simulator.
