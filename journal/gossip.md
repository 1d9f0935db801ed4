# A lead gossips its own row, and others only to those who lack them

## The problem

Every lead sent the whole table to every neighbour, so a site's gossip grew as sites³. A study of 9d5efc6 at 32 sites found 27 MB/s a site when busy
and 2.1 at rest, which is 180 GB a day from an idle site. Control was 0.081 of the needed bytes in `sixteen.json` and 0.31 in `thirty-two.json`,
so neither could meet its limit on bytes. A lead also decoded 25,000 rows a second.

## Options

| | For | Against |
| --- | --- | --- |
| Only changed rows | simple | under load every row changes in every period |
| Own row, those of sites with no link to the neighbour, and one other now and then (the study's prototype) | 1.3 MB/s busy, 0.2 at rest | A link that is up but loses gossip leaves a row stale until its turn comes. With half of the links missing, every neighbour sends half of the table. Untested under partitions |
| A spanning tree | the least | adds hops of delay to every row, and must be mended after each fault |
| **Own row; the receiver says whose gossip is overdue; two forwarders for each of those** | below | a row is older for a moment when its link fails |

A neighbour gets every row if its own is stale, which is so at a start and when a partition heals. Twice a second every lead sends all that a neighbour lacks,
so a wrong choice of forwarders costs no more than being at rest does.

## Figures

Simulated, 32 sites of one relay, gossip frames alone (`sim/gossip_test.go`). Only one link is loaded, so rows are shorter than in the study.

| | Before | Now |
| --- | --- | --- |
| MB/s a site, at rest | 2.12 | 0.13 |
| busy | 11.8 | 0.91 |
| busy, with half of the links cut | 6.2 | 1.65 |
| the oldest row, busy | 149 ms | 96 ms |
| the oldest row as a link falls silent: busy; at rest (8 sites) | 0.15 s; 0.99 s | 0.32 s; 1.08 s |
| from one link's coming up across a partition until all have every row (12 sites) | 76 ms | 65 ms |

By itself, on six paired simulated steps of `sixteen.json`: 0.145 ± 0.054 s faster, and control fell from 0.081 to 0.030.

## Not done

Bulletins inside a site still carry the whole table, and each node decodes it: about 1% of a core at 32 sites under load.
While a cluster starts, no row is known and links come up one by one, so it gossips as much as before.

## A lead and a delegate among 10,000 nodes

`TestScaleLeadAndDelegate -sites 32 -relays 8 -hosts 305 -large 2` times one of each, in small steps with no pause, on a busy machine.
Only two sites have their full size, since neither role's work depends on the size of another site.

| % of a core | The study of 9d5efc6 | Now | Limit |
| --- | --- | --- | --- |
| lead | 49 | 17 | 25 |
| delegate | 75 | 45 | 25 |

Three quarters of the delegate's is `Member.Tick`, which walks all its hosts after every message. The obvious cure is to tick at most every few milliseconds at a large site.
It was not built: every caller of `Receive` now assumes that a tick follows, and that needs its own campaign of seeds.

[Later work](narrow-sites.md) rationed the rounds, and made a large delegate tick less often.
