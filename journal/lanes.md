# Lanes: paced UDP, few of them, and parity at the tail

Figures marked *virtual* are from the production code on simulated links
(`go test ./internal/lab/sim -run TestScenario -scenario larkspur -steps 3 -start S -v`), averaged over 12 steps
from four values of S. They repeat exactly, and came within 0.1 s of the lab. Differences under 0.03 s are noise.

## TCP or UDP

The first version (2a3f80e) had only TCP lanes: nine TLS connections each, on BBR. They are still there,
as `lanes: tcp` and as the fallback. The same code otherwise, `larkspur.json` at 1/10, three steps 2 s apart, on a shared machine:

| | TCP (2a3f80e), ring | UDP (7eefcd1), trees |
| --- | --- | --- |
| mean sync time | 8.48 s | 2.86 s |
| bytes lost to queue overflow | 13.2% | 0.08% |
| chunks resent end to end | 10,471 | 22 |

That changes two things at once; [figures.md](figures.md) has each lane with each schedule. TCP loses because BBR
keeps the queue full, a loss holds up all that follows on its connection, and nothing tells the planner a link's
capacity until it has been filled for several round trips.

## How many lanes carry a trunk

With 40 relays a site, spreading a 100 Mbit/s link over 40 lanes leaves each 200 packets a second: too few to
batch, to measure, or to notice a loss quickly. So every relay *has* a lane to every site, but only
`ceil(capacity / lane_mbps)` of them carry traffic, and the rest stand by with the trunk's share as their first
rate. Trunks start at evenly spaced relays, so load still spreads. The price is a hop over the LAN for a chunk
that arrives at one relay and leaves by another. This was decided on paper and not built both ways. One lane
for every trunk (`lane_mbps` 5000) against one or two made no difference: 2.73 s and 2.74 s, virtual.

## Parity or resending

At 2% loss, 55% of 40-packet chunks lose a packet and wait a round trip. In mid-step other chunks hide that. At
the end nothing does, and a slice has four hops. So chunks are marked urgent near the end of a step, and get enough
Reed-Solomon parity to bring the chance of a repair to 0.1%.

| parity for the last | sync, virtual | bytes a step, probes included |
| --- | --- | --- |
| none: resend only | 2.94 s | 3.41 GB |
| 0.45 s | 2.73 s | 3.42 GB |
| **0.7 s** | 2.70 s | 3.44 GB |
| 0.7 s, to a chance of 0.5% | 2.73 s | 3.42 GB |
| 1.2 s (against 2.74 s for 0.7 s at that commit) | 2.77 s | 3.48 GB |

Control frames always get it, which for one packet means a copy. Resending stays as the way for everything else.

Since the second round the code is rateless (`udp/shard.go`): any parity packet stands in for any lost one, and more can be made at any time.
A link that others fill loses packets all the time, so there every chunk gets parity ([rate-control.md](rate-control.md)).

## A busy machine is not a busy link

Under CPU contention single steps took 9 to 36 s, and the table showed every capacity ten times too low. A
receiver that is not scheduled looks exactly like a queue. Since 8dab21f arrivals are timed by the kernel, a
sender makes up for its own stalls, and the lead probes a link that is well used yet never full. With every node
paused a fifth of the time (`-stall`), six steps, virtual:

| mean pause | before | after |
| --- | --- | --- |
| 3 ms | 2.84 s | 2.69 s |
| 10 ms | 3.26 s | 2.90 s |
| 30 ms | 3.99 s | 3.47 s |

After 6 to 10 s of far worse starvation, the next step now takes 2.6 to 3.1 s.

One sighting is not explained. On a machine with a load of 50 to 117, steps of `herd.json` took 40 and 70 s in place of 11, and
came back over four steps. Starving a lab on purpose (60 busy loops on its 4 cores, for 12 s) did not repeat that: the starved
step took 18.6 s and the next three 10.7 s. Nor did five such trials in virtual time.

## Stale capacities

A probe is 12 ms at twice the old rate; the spacing of its arrivals gives the capacity in one round trip. Each
step opens with one, made of real data. Idle probes are paid for out of work done (two for each busy second) and
are spent just before the next step is due, going by the last gap.

## Wrong guesses

- The ping that follows the last packet was computed from the pace, which moved on every poll, so it went 25 ms
  late. Nothing failed; one link in one scenario just never finished measuring itself.
- A lane that went down forgot its packets. But on a link that falls to a fiftieth, packets are not lost, they are
  2.5 s late, and their acknowledgements are the only news of the new capacity. Forgetting them made the lane
  come back at the old rate and fill the queue again, every time.
- Making up 15 ms of a stall, not 10, let a few of forty lanes take most of a link (Jain's index 0.40). A test caught it.
