# The least time

**Decision.** One linear program, in `ops/least`, counts links, machines, the codec and a trip. The lab, the simulator and `braid plan` all ask it.
[The manual](../docs/planning.md) says what it counts.

## The problem

The floor counted raw bytes on the links among a job's own sites. It was too high where a third site could carry: 120.6 s for `relay-only-site`, whose steps took 42 and need 2.
It was too low where machines bind: 1.44 s for `full-hosts`, which needs 3.4. So it made the worst case look good, and could not say how bad the others were.

## Options

| Option | Result |
| --- | --- |
| the largest of separate bounds: links, relays, hosts | not built. Trees that suit the links make hubs, which do not suit the machines, so the parts must be solved together |
| a flow variable for each link and receiver | right for links, and the floor's tests have its figures. It cannot say that a site outside the job forwards but never adds |
| **the floor's column generation, with more limits** | chosen. A tree's edge is the cheapest path at the present prices, so other sites and relays come in by one shortest-path step. The dual values say what binds, at no cost |

A host's own shards and a late site do not depend on the trees, so they stay separate bounds.

## Checks

- A slow twin lists every tree and simple path, and finds the mix by multiplicative weights. On 60 drawn networks with every kind of limit it brackets the answer, within 6%.
- The floor is now one use of the same program, and its 16 tested networks are unchanged.
- A separate program, with flow variables and HiGHS, agrees to 0.01 s on `steady`, `two-slow-hosts`, `hot-shards`, `eight` and `thirty-two`, and on the first steps of `sixteen` and `swings`. It counts neither relays nor other sites.
  For `full-hosts`, `full-relays-wide`, `relay-only-site-1g` and two sites of `steady`, the figures of 3.43, 1.76, 1.90 and 1.10 s agree with earlier counts by cuts and flows, which were given to 0.1 s.

## What it does not do

- **It is not instant on large networks.** A step takes about 10 ms for six sites, and 1 to 2 s for sixteen. Twelve steps of `sixteen` took 29 s at first.
  Half of that is finding trees and much of the rest is pivots, so nothing small would cure it. `braid plan` counts fewer steps of a large network, and a network that has not changed is not solved again.
- **Tenants are given half of their link,** which is a policy and no law. Three of the corpus's first 220 networks beat the least time, by up to 15%.
- **Shares are one proof among many.** Where two limits bind equally, only one may be named: two sites of `steady` name the links into Seoul, and those out of it bind as much.
- It uses each rate's mean over the step, so it knows the future. `swings` cannot come near it.
