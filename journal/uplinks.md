# Shared uplinks

**Decision.** A site's lead finds its uplink in each direction, and puts it in its row. Every lead divides all sites' uplinks among the links from the same table,
by backlog, and holds its own links to their parts. A link that is held does not take the uplink's queue for its own, or for a tenant's.

Figures are from the simulator unless marked (`scripts/study.sh`): float32 at 0.85 of its bytes, 6 s gaps, and `cloud.json` at 1/40, where it agrees with real
processes (2.77 s and 1.15 of the bytes, against 2.79 and 1.15). ± is one standard error.

## The problem

In a cloud every path is wide, and a site's uplink is the limit. We sampled each uplink every 100 ms in `cloud.json`.

- The links' probed capacities added up to 1.5 to 3.2 times the uplinks, and the first plan promised 85 MB/s where 40 is the most.
- All six outbound queues overflowed within 50 ms of the step's start, and stayed so for 0.3 s.
- Each link then saw its capacity fall while it gave way, which is the sign of a tenant. By the end of the step 16 of 30 links were "shared", and claimed 0.55 of a whole
  that was up to twice the real link. They stayed so at rest. The two smallest sites' inbound queues overflowed for the whole step, while the largest ran at half.
- Repairs, parity and resends came to 0.17 of the bytes. At twelve sites they were 0.44.

An [earlier attempt](smaller.md) inferred uplinks in the planner, from trades between links' capacities, and gained nothing. It changed no link's pace, so the false tenants stayed.
Dividing a stated uplink into fixed caps had taken six sites from 2.50 s to 1.89, and sixteen from 3.62 to 2.39, which showed what there was to gain.

## Finding one

**By a joint probe.** At rest, links that have been measured alone are probed together for 30 ms, each at its own capacity. Independent links are not slowed. On `cloud.json`
and `thirty-two.json` the sum of what arrived was 0.95 to 1.07 of the uplink. A second probe checks it, since a machine may have stalled. Both cost 0.007 of six steps' bytes.
No site can make all others probe it at once without a common clock, so inbound starts equal to outbound.

New links' first probes now take turns. All at once, on four like sites, they found 0.1 to 0.4 of each link, which added up to the uplink and hid it.

**By work.** Each link keeps 12 ms of queue. When nearly all of three or more loaded links in one direction have had over 24 ms for 150 ms, the most that has lately arrived over all of them is the limit.
The senders put their links' queues in the table, a byte each, so one piece of code serves both directions.

A limit that work has shown is doubted, since independent links that all overshoot at a step's start look the same. It is not told while the links' own capacities explain it,
a joint probe checks it at the next rest, and it is dropped once a tenth more has passed.

## Dividing one

Links rise together in proportion to their backlogs, until the uplink at either end is full. We did not build receivers that grant shares: a grant is no fresher than the rows that it would be made from.
On `cloud.json`, 16 steps each, ±0.02:

| | s | Bytes, of 4 steps |
| --- | --- | --- |
| before | 2.85 | 1.146 |
| uplinks found, paced and planned within | 2.52 | 1.064 |
| and no detours round a held link | 2.40 | 0.993 |
| and two averages, with the haste outside the limit | 2.25 to 2.28 | 0.977 |

| One change alone | Without | With |
| --- | --- | --- |
| a host judges a held link by its own capacity | 2.49 s, 1.023 | 2.40 s, 0.993 |
| no probe of a link that is far wider than its part | 2.42 s, 1.005 | 2.40 s, 0.993 |
| weights by backlog, against nearly equal ones | 2.41 s | 2.34 s |
| an idle link counts as 0.5 of its allotment, against 0.8 | 2.34 s | 2.31 s |
| haste of 0.08 in and 0.04 out, against 0.25 and 0.15 | 2.37 s, 1.018 | 2.32 s, 0.987 |
| a detour counts its third site's uplink | 2.39 s | 2.40 s; kept for `sixteen.json`, where two steps hinted at 0.1 s |
| a fall is undone when an uplink's queue explains it | 2.31 s, 1.006 | 2.37 s, 0.997; kept, since without it the table loses the links' own capacities |

Other networks, generated for this and not tuned to: three sites 2.52 to 2.28 s; `cloud.json` with half its uplinks gone, 2.38 to 2.11; `larkspur.json` behind uplinks of 0.5 to 0.9 of its links, 2.96 to 2.90.
The corpus's seeds 0 to 69 took 0.99 of the time before, by geometric mean, and tenants kept 0.55 as before.

## What we got wrong

- **"Once the uplinks are known, pacing and planning are all."** That took `cloud.json` only from 2.85 s to 2.52. Hosts saw a held link with a queue beside wide idle ones, and sent 6% of all chunks
  round by third sites, through the same uplink twice. A host now judges the direct link by its own capacity, when an uplink is what slows it.
- **"The limit can carry its own haste."** With the gain inside the published figure, the planner chased it, and since news of an inbound queue takes 0.35 s it swung to 1.24 of the truth. The row now has the capacity alone.
  Each lead adds the same gain from the table's queues, which also removed the state of that haste.
- **"A short memory finds the limit sooner."** It did, at 0.54 of the truth with 250 ms, since the burst was over before its queue was heard of. But with 140 ms the most that had arrived was up to 1.19 of it:
  acknowledgements of different round trips bunch. There are now two averages, one to find a limit and one to raise it.
- **"Results should avoid a holder whose uplink has a backlog."** 2.400 s with that and 2.382 without, ±0.04. Removed; it is in 9ac4092e.
- **"The start of a step needs no rule."** We removed a smaller overbooking at rest on 16 steps (2.277 s against 2.262), and then missed both limits on real processes. Each sender also thought that it had a receiver to itself
  until the others' rows came, and one inbound queue overflowed for 0.2 s in every step. For its first 200 ms a lead now takes silent sites to have the work that it has: 2.278 to 2.235 s on 32 steps, and repairs from 0.005 to 0.002.
- **"Two links are witnesses enough."** Rough and swinging networks of three sites then believed in uplinks for whole steps, and lost up to 24%. With two links only the joint probe now finds one.
- **"Tenants are known before it matters."** Where they were on all of a site's links they slowed its joint probe, and gave it a common queue at rest. The first step of `crowded.json` took 4.87 s against 3.85.
  Idle links now show nothing, and a limit is checked again when one of its witnesses turns out to have tenants: 3.81 s.
- **"The first plan has time."** An uplink that was found 0.8 s before the step reached the leader after it, and that step took 3.5 s. That was [the third fault of probes](probes.md).
- **"`sixteen.json` is slow for its uplinks."** Only 0.03 of its bytes were lost to them. Told the true uplinks it took 4.76 s, and with no pacing 4.53, against 4.51 before.
  Its three smallest sites have links that add up to little more than their uplinks, and as leaves they receive nothing for the first 0.7 s. Holding their senders to exactly the inbound rate left it 0.85 used.
  A window longer by 0.5 s, and a lower toll for results that leave their tree (4.96 s), did not help.

## On real processes

An idle machine of 32 cores, in the shapes of `scenarios/FORMAT.md`, with no uplink stated. The figures before are from earlier runs, and not alternate ones. Every step was verified.

| | Before: s; bytes | Now | Limit |
| --- | --- | --- | --- |
| `cloud.json`, three runs | 2.79; 1.15 | 2.36, 2.33, 2.33; 0.974, 0.974, 0.985 | 2.3; 0.97 |
| `sixteen.json`, one run | 4.96; 1.08 | 4.52; 0.989 | 4.2; 0.98 |
| `thirty-two.json`, one run, with the machine short of processors | refused | 6.59; 1.295 | 5.2; 1.05 |

These runs came before the rule for a step's start. With it, simulated `cloud.json` takes 2.22 s for 2.29, and 0.018 less of the bytes. The last two rows owe most of their gain to gossip and the planner.

## What is left

- At 32 sites, control frames and acknowledgements are 0.20 of the bytes, and take about a tenth of the smallest uplinks. Acknowledgements are not in any allotment.
- An uplink that drops packets and never queues them is found by the joint probe, but not by work. So is one with only two links.
- Beside tenants that fill an uplink itself, the limit falls to half before it is dropped, which takes some seconds. Only a unit test has that case.

[Later work](narrow-sites.md) cut the control bytes, and mended how links behave behind a small uplink.
