# Rises, and chunks that choose late

This follows [the first work on swings](swings.md).

**Decision.** Three changes:

- A link whose queue vanishes, or that work has found half as large again, is probed at once in the midst of its work, and again faster until it slows the probe (`rate/rise.go`).
- Where links swing, a chunk that has not been sent is diverted at no cost in bytes: a sum to a higher ancestor, and a result to another of its members or to another holder (`reduce/divert.go`, `charge.go`).
- There the window is up to 3 s longer, results yield to sums for longer, and detours, which cost two links, are taken less readily.

**`swings` gains a tenth, and still misses its limit of 5.4 s by far.** Even with leads told the truth at once, and every chunk choosing late, the simulator took 5.35 s.

## The problem

Simulated `swings` took 7.9 s, where the least is 2.75. In mid-step low links carried 0.92 of their capacity, and high ones 0.35. They were believed to carry 0.56 of it.

- A link was probed in a step only if it had been twice as fast before, and had not been full for a second. What a probe found was believed only up to 1.25 times what work had shown.
- Haste took over a second to find a sevenfold rise, which is half of a high spell.
- A probe in the midst of work was measured wrongly. Work before it in its slot made it read up to 45% high, and work or a control frame after it as much as 60% low.
- Four sums in five go straight to the root, and waited up to 3 s for a link that had slumped.

## What stands in the way

The sync of simulated `swings`, in 24 steps, ± 0.15 s. The second column has diversions and a longer window.

| Leads are told the truth | As it was | Choosing late |
| --- | --- | --- |
| at once | 5.84 | 5.35 |
| 0.2 s late | 6.71 | 5.90 |
| 0.4 s late | | 6.92 |
| never | 7.87 | 7.0 to 7.2 |

The narrow links bind, and their round trips are 0.12 to 0.18 s. No sender can know of a change sooner than that. A fall now reaches the table in about 0.35 s and a rise in 0.5.
By then a link that has fallen has been given a second of work, which no choice can call back: one flight in ten takes over 1.1 s, and a slice has ten. Wide links that are high still carry only a third of what they could.

## What each part gains

From regressions over 127 runs of 16 steps with random settings, ± 0.04 to 0.06 s. The switches are in 2d78849a.

| | Sync | Bytes |
| --- | --- | --- |
| probing rises; with nothing else changed | -0.26; -0.2 ± 0.2 | +0.09, before probes were measured rightly |
| a window 0.8 s longer; 2.5 s | -0.28; the same | -0.02 |
| leaving a result to another holder | -0.18 | -0.01 |
| results yield to sums for 4 s, and not 1 | -0.14 | |
| sums to higher ancestors | -0.13 | |
| a result to another of its members | -0.06 | |
| detours priced at 2.5 times their backlog | -0.06 and -0.12 | -0.08 |
| planning nearer the links' means | -0.06 and -0.12 | |

The window, the yield, the detours' price and the means together gave only 0.17 without the rest. The dearer detours cost `larkspur` 0.05 s and `gusty` 0.14, and diversions gave those nothing,
so all of them follow the plan's measure of how far links swing. It is 0 on `larkspur`. It is also 0 for the first 0.75 s of a cluster's first step, and that step took 7.75 s where later ones took 6.97.

## On real processes

Mean sync, first step included: 5656df86 and 3427eb18 alternately, four scenarios side by side on 32 cores, in `swings`'s shape (`crowded` at scale 50), with 3 to 5 steps and gaps of 2 s. Every step was verified.
A third pair of runs is left out. The machine's host took half of its cores, and neither commit finished `swings` in 100 s.

| | Limit | Before | After |
| --- | --- | --- | --- |
| `swings` | 5.4 | 8.07, 7.84 | 7.38, 7.37 |
| `blinking-link-of-six` | 2.3 | 2.50, 2.39 | 2.39, 2.46 |
| `larkspur` | | 2.45, 2.40 | 2.41, 2.43 |
| `policed` | | 2.55, 2.64 | 2.51, 2.50 |
| `gusty` | | 4.26, 4.32 | 4.29, 3.88 |
| `crowded` | | 3.87, 5.13 | 3.93, 3.89 |

`larkspur` sent 1% more bytes. In the simulator `swings` changed by -0.73 ± 0.19 s, and `steady` behind a shaper, with stalls, by +0.01 ± 0.02.

## What failed

| Tried | Change |
| --- | --- |
| **Every sum chooses its parent:** leaves send to any of three sites in a row, whichever link is free (eb95d36b) | +0.29 s, with 0.02 fewer bytes. With the truth 0.2 s late, -0.06 ± 0.15; with all six in a row, +0.14. Each of the row waits for word from all before it |
| A second copy of a chunk that is late at the tail (6ecbe10e) | -0.12, for 0.04 to 0.09 more bytes. Not kept: it is a fourth kind of resend |
| Leaping back to a link's peak when its queue vanishes, with no probe | -0.10 and -0.04. The sign is right 17 times in 20, and a wrong leap is a fall |
| A longer queue on a slumped link, so that its vanishing shows better | +0.01 |
| Probing idle slumped links every 0.3 s, with no budget | +0.01 to +0.07 |
| Cheaper detours; a lower toll for results; results that do not yield | +0.23; -0.04; +0.10 |
| Shedding repairs sooner, bouncing later, squeezing from a step's start, no level | within 0.05 |

- **"Keep every link pressed, and the rest follows."** Low links were already pressed nine tenths of the time. Finding rises raised the high links' belief from 0.56 to 0.72, and gained 0.2 s: more was then caught by the next fall.
- **Probes that raised a link's peak** cost a shaped network 6%, since later probes go by the peak. Now only work raises it.
- **Repeating a probe until it had outrun any bucket** never ended, because the rests between them would have filled one.

## A first measure that is far too low

With three of `steady`'s links at a tenth until the first step begins, haste alone had found 0.5 to 0.95 of them when that step ended. Now all three are found within 1.0 to 1.5 s.
One lane or four find a link that comes back from 15% within four round trips and 0.4 s, by when haste had mostly found under a half. The real machines' case, on starved relays, was not run again,
and a link is not probed so while a relay at its ends is known to be full.

## Why starved relays lost a link's capacity

`TestStarvedMachinesKeepTheirLinksCapacity` failed on 2 seeds of 240. A stall passes for a queue, or slows a probe: one took 466 kB/s to 26. An ordinary lead would remember the peak, and probe.
But these leads change every second, and each new one takes the table's figure for the peak, so every wrong fall stays. A lead that has itself been 0.2 s late now believes in no fall for 2 s, unless the link overflows.
Then none of the 240 failed. That is too few failures before to prove much.

## What is left

- A sum that is to go straight to the root has no other way. Its sender could become the root instead, at no cost in bytes, but the two must agree first.
- A chunk that has been bounced is not diverted, since the first copy may yet arrive.
- Slices with adders, priced links, hauls and edges that take several paths are never diverted.
- A first measure that is twice too high makes a clean link pass for one that wavers, and its rises are then found 0.3 s later.
