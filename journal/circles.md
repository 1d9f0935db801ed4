# Circles: a host attaches to only some relays

In a site of at least 32 hosts and 16 relays, each host attaches to one relay in every few, its *circle*, and to whichever others it turns out to need
(`internal/proto/access/circle.go`). A relay then has 16 hosts, or a host 8 relays, whichever makes more connections. Before, every host attached to every
relay: 2,560 connections in a site of 64 and 40, and 360,000 in one of 1,400 and 256, whose circles make 11,200. Smaller sites work as they did.

## How

- **Hosts of one number have the same circle in every site**, and lanes join relays of the same place. So a shard's chunks arrive at a relay that has
  their host. Any other frame is passed once over the LAN, to a sibling that has said that it has the host.
- **A host has two lanes of each trunk to choose from.** If its circle gives fewer, it adds some. So every host still attaches to the lanes of a very narrow trunk.
- **It takes the lead's word** that relays which it cannot see are alive or sick. Its own accusers may all be outside the circle.
- **In doubt it does as before.** It calls every relay that the lead does not hear, and all of them after a second with no view or with fewer than two sound
  relays in its circle. So a site still needs only one live relay. It hangs up 10 s after the need ends, and only in a lull.

We did not build two other designs. With any few relays for each host, three chunks in four would cross the LAN twice, which is the cost that we were trying to cut.
With disjoint groups of hosts and relays, nothing would move load away from the group with the slowest lanes.

## Measured

| 40 relays and 64 hosts a site | All relays | Circles |
| --- | --- | --- |
| relays that a host is attached to after a step, simulated | 40 | 13 to 16 |
| a relay's open files, median | 159 | 113 |
| an idle relay, % of a core: median; most | 1.47; 2.82 | 1.25; 2.46 |
| five steps of 1.5 GB among three sites, s | 2.03, 2.53, 1.86, 1.99, 2.16 | 2.36, 1.73, 1.73, 1.97, 2.11 |
| the same with ideal lanes, two steps | 1.54, 1.51 | 1.64, 1.51 |
| with ideal lanes, a relay's LAN bytes for each byte that it sends over a link | 1.00 | 1.15 to 1.19 |
| one stream of 1 GB from one of the 64 hosts, s | 2.10 | 2.04 |

Files and idle CPU are from two labs of two sites, side by side on an overloaded machine. The times are simulated, one run each, by
`go test ./internal/lab/sim -v -timeout 0 -run ScaleBusy -sites 3 -lane 200 -gb 1.5 -packets -steps 5`. They show no loss and prove no gain: the simulator charges nothing for a connection.

**The busiest idle relay is still over 2%.** We had guessed that heartbeats to hosts were most of the cost. In a profile at rest, with 16 relays and 8 hosts, half was being woken and 13% all writes to the LAN.

**Relays still attach to every sibling.** A chunk that crosses a site must reach any lane in one hop, and the cost grows only with the relays: 78 connections each at 40, and 510 at 256.

The seeds of `TestCircleSeeds` give sites of four to nine relays circles, and then draw the usual faults and illnesses. Seed 158 found an older hang. A host's hellos took a good relay
and a sick, useless one in turn, and its answer to the peer always fell on the sick one's turn. An answer now also takes the way of the last hello.
