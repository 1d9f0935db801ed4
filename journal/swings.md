# Links that swing

**Decision.** Four changes, none of which makes a rise known sooner:

- The planner learns how far links go back to their means within a second, plans on that, and has leaders assign further ahead the more links move (`planner/swing.go`).
- A fall is measured by the rate at which packets arrive, and lanes let its queue drain (`rate/squeeze.go`).
- Hosts resend from a path only once it has 1.5 s of queue, and not 0.5.
- A tree's chunk takes no detour that is narrower than its own link, unless that has jammed.

A link that keeps going dark is planned at a twentieth, if others can take its work (`planner/blink.go`).

**`swings` misses its limit of 5.4 s by far.** With leads told the truth 0.2 s late, and the best settings that we found, the simulator still takes 6.7 s.

## The problem

`swings` took 9.9 s where 2.7 is the least, which is no better than if every link were always low. In the simulator:

- A slice has ten edges, so nearly every one waited for a low link. They filled the window, and high links carried a third of what they could.
- The plan's rate, and so the window, swung sevenfold with the narrowest cut of the moment.
- A fall took up to 0.75 s to believe, since a slot is judged only when all its packets have crossed the buffer, or are known to be lost. The queue that it left often passed for tenants'.
- A fifth of the bytes were resends, most of them of chunks that were about to arrive.

## Results

Mean sync on real processes, every step verified: b8ebfd41 with these changes, [the level](shapers.md#links-that-waver) and the pulses' correction switched off, and as it is, alternately.
Four scenarios ran side by side on 32 cores, whose host took some of them. The shape is `swings`'s, at scale 100, and `crowded` is at 50. Gaps were 2 to 5 s.

| | Limit | Off | On |
| --- | --- | --- | --- |
| `swings` | 5.4 | 10.15, 10.85, 10.49 | 8.77, 8.37, 8.45 |
| `blinking-link-of-six` | 2.3 | 2.45, 2.61, 2.42 | 2.29, 2.24, 2.68 |
| `larkspur` | | 2.50, 2.71, 2.49 | 2.57, 2.48, 2.52 |
| `policed` | | 2.67, 2.95, 2.65 | 2.68, 2.63, 2.67 |
| `crowded` | | 5.65, 5.34, 5.22 | 4.57, 3.99, 4.28 |

Eight of `crowded`'s tenants were read: they kept 0.51 to 0.89 of their links, and now 0.54 to 0.85. The simulator shows no gain there, and we do not know which change gives it.
With eight scenarios side by side, which filled the cores, `swings` took 9.0 to 9.3 s against 10.5 to 10.6, and `crowded` 5.9 to 7.6 against 5.7 to 7.8.
`gusty` then took 4.41 to 4.45 against 4.45 to 4.71, `head-of-line` 6.5 to 7.0 against 7.0 to 7.8, and `herd` 11.3 to 11.7 against 11.4 to 12.0, with a churn of 0.05 to 0.07 a second either way.

## What each part gains

Simulated `swings`, 24 steps in six worlds, ± 0.14 s. With all of them it takes 7.84 s and 1.20 of the bytes.

| Without | Sync | Bytes |
| --- | --- | --- |
| the forecast and the longer window | 9.14 | 1.11 |
| resending later | 8.31 | 1.29 |
| measuring by arrivals | 8.18 | 1.23 |
| refusing narrower detours | 7.96 | 1.23 |

In a regression over random settings, the window alone gave 0.3 s and the mean alone 0.16. `larkspur` and `gusty` did not move with any of them, within 0.06 s.
On `larkspur` even the truth, 0.15 s late, gains only 0.09 s, and on `gusty` 0.33. Sparing a link that blinks took `blinking-link-of-six` from 2.30 s to 2.18.

## What failed

All but the last row are behind switches in 6188a134. Most figures are from about 500 runs of two steps with random settings, ± 0.06 s, about a mean of 8.3.

| Tried | Change |
| --- | --- |
| Short probes of a slumped link, one after another, each repaid by a rest | +0.06 and +0.08 s in two searches, and -0.3 ± 0.2 at the best settings. They doubled the padding |
| Believing any probe on a link with no known bucket | +0.06 |
| Giving back at once what is in flight when a link falls | 0.00 |
| Detours priced by the chunks that are ready, and not by all that are planned | +0.3 |
| Detours before the direct link's credit is spent | -0.16, -0.15 and -0.03: the same gain as refusing narrow ones |
| A lower toll for results that leave their tree; a larger first window for detours; longer timeouts; longer queues at third sites | within 0.12 |
| A second copy of a late chunk at the tail | +0.09 |
| Telling a link's swings as lag, so that the window grows with no new field | -0.04: it also gives more chunks parity |
| Lanes that yield to any sudden queue | an inbound uplink went unfound in 3 worlds of 24, so they do not as work begins |

## Wrong guesses

- **"A link that is believed low is never seen to rise, and that is the gap."** Being told of rises alone gains 0.9 s, and of falls alone 0.7, but of both 2.1. Our probes found a rise in 0.3 to 0.55 s, and the plan's work came a window later, when half of those links had fallen again.
- **"Idle high links beside full low ones call for more detours."** Only a tenth of the chunks detour, and more was worse. The second link is low half of the time, and its queue is then filled by all who saw it free.

## Pulses on a link with no tenants

After a fall, pulses found a whole link of 1.9 times the true one, and the claim on that kept a queue which passed for tenants'. A slow lane's timed packet is up to 10 ms from its slot's end, so the queue
answers only a part of each pulse. The answer is now scaled by that part. Beside four CUBIC flows, four lanes that are told 0.55 take 0.55, where they took 0.67, and one that is told 0.25 takes 0.26, for 0.29.
Beside BBR flows that overflow the queue it still takes 0.35, for 0.37: there the answer is in loss, and a full queue favours small batches.

On a link that sprays packets, a lone ping takes the longer route half of the time, which passed for a queue at rest. And what a lane knew of reordering lapsed between steps, so each began with false losses.
In virtual time such a link was called shared in 2 runs of 8, and is now in none of 100.

## What is left

- The last fifth of a step takes 2 s. A slice's way is four to six hops, a chunk crosses a low link in 0.3 to 1 s at this scale, and one in nine meets a fall and takes 1.2 s.
- Sums that choose their parents late were not built. A detour costs little more, and detours did not help.
- The forecast is learnt from all links together. A few that swing among many steady ones get little more window.
- `full-relays-wide` gains nothing: 3.16 s in the simulator, against 3.18. `blinking-link` has no other link to turn to, and was not timed again.
- A wrong fall from machines that stall is undone only if the arrivals then exceed 2.5 times it.

## A stalled relay is no fall

`TestStarvedMachinesKeepTheirLinksCapacity` failed once these changes were merged. I suspected the squeeze and the level, and was wrong: it failed with either switched off, and on 10 of 120 seeds both before and after them.
A log of every fall showed an older rule. A long queue that grows fast makes a link forget its capacity, and a relay that stalls leaves such a queue: one sample took 1.9 MB/s to 0.3.

| While the relays at a link's ends are noisy | Seeds that fail, of 120 |
| --- | --- |
| the rule holds | 10 |
| such a sample counts as full, but nothing is forgotten | 6 |
| **the rule is off,** as the squeeze already is | 1 |

The price is that a link which shrinks behind full relays is followed only by the ordinary mean. That was not timed alone, and the last seed is not traced.
