# Probes behind a shaper

**Decision.** A probe that nothing slowed is believed only up to 1.25 times the most that the link has lately carried for half a second, and behind a known bucket only up to that (`rate/proof.go`).
Without a known bucket it is always believed up to a quarter of what the trunk is sized for. A new link's long probe is judged by its second half.

## The problem

Our virtual machines' links give each sender a queue of its own, and deal shares to those that are busy. After a rest every lane may send at the whole link's rate for about 50 ms, and the probe before a step lasts 13.
Braid ignored such probes once it had seen a bucket. But it had to see one twice running, forgot it after a minute, and never saw one on a link that the first probes did not overfill: the fastest, which matter most.
Repeating a probe that found more ([probes.md](probes.md)) had made this worse than in 9d5efc6.

The simulator now has such a link (`-shaper 50ms`). With Larkspur's mean capacities and 16 relays a site, 11 of 30 links were believed to carry 2.3 to 3.4 times what they did before the second step. Four steps took 3.06 s each, and 1.24 times the bytes.
A plain bucket of 25 ms fooled it too, by up to 2.2 times. On 31 real machines, links of 1,650 Mbit/s were believed to carry up to 6,577.

## Options

Simulated, 48 paired steps at 1/80 with 6 relays a site. The first row is in seconds, and the others are changes to it. All are in b104fea6.

| A probe may exceed what work has shown | `larkspur.json` | the same, shaped | mean capacities, shaped | `policed.json` |
| --- | --- | --- | --- | --- |
| before: unless a bucket is known | 2.583 | 3.467 | 2.836 | 2.989 |
| on a link that has shown no tokens | +0.000 ± 0.010 | -0.17 ± 0.17 | -0.17 ± 0.03 | -0.19 ± 0.05 |
| the same, and trust is never regained* | | -0.28 ± 0.11 | | |
| never | +0.022 ± 0.018 | -0.45 ± 0.12 | -0.36 ± 0.05 | -0.17 ± 0.06 |
| if it was slowed, on a link that has shown no tokens* | +0.024 ± 0.025 | -0.47 ± 0.11 | | |
| **if it was slowed*** | +0.006 ± 0.023 | -0.43 ± 0.11 | | |

\* With the change to the long probe.

Then from other points of the traces, at 1/60 with 5 relays:

| | `larkspur.json`, 48 steps | 144 steps, 6 s gaps | mean capacities, shaped; bytes |
| --- | --- | --- | --- |
| before | 2.618 | 2.573 | 2.789; 1.199 |
| **if it was slowed** | +0.036 ± 0.020 | +0.002 ± 0.015 | -0.33 ± 0.04; 1.070 |
| or if no link of the site has shown a bucket (144b0483) | +0.035 ± 0.018 | +0.005 ± 0.014 | -0.23 ± 0.05; 1.085 |

Over all 240 steps the plain network loses 0.01 ± 0.01 s. We chose the rule that keeps no opinion of the link. Its price shows where a link grows far beyond all that it has carried: with two of the fastest pairs
at a tenth until 1 s into the first step, the next two steps took 2.32 and 2.34 s, against 2.24 and 2.23, and then the same (one run).

**Real machines showed that price at its worst:** [a link first measured at a twentieth](full-size.md#every-run-on-433-machines) took five steps to recover. Hence the quarter (8f6ad967), which the tables above lack.

On the corpus, which has no such shaper, the change costs about 1%. Seeds 1042 to 1209 took 1.453 times their floor before:

| | Change |
| --- | --- |
| without the quarter | +0.016 ± 0.007; on seeds 1000 to 1041, +0.035 |
| with it | +0.014 ± 0.007 |
| with it, and the long probe judged by one slot | +0.016 ± 0.010 |

With 144b0483, `policed.json` changed by -0.11 ± 0.05 s and `gusty.json` by 0.00 ± 0.03.
Fast links do not notice the bound. Over 12 steps with it and without, `waves.json` at 1/16 took 1.715 and 1.722 s, and one lane of 24 Gbit/s at 1/4 took 1.571 and 1.586.

**The long probe** loses most of its packets, and was judged by its last 25 ms. A lane that reported late had all its slots counted in that one. In two shaped worlds the first figures were 0.2 to 3.4 of the truth, and are now 0.6 to 1.8.
Averaging three slots, by itself, took a shaped first step from 2.50 to 2.45 s (12 worlds of 14 relays). On `larkspur.json` it took one from 2.49 to 2.51 s (24 worlds; all of the difference is in one).

## Wrong guesses

- **"A link whose first probe met a plain queue has no tokens."** One lane alone meets exactly that. Each probe that is believed widens the trunk, and each new lane brings its own allowance.
- **"The bound made one step take 4.5 s for 3.7."** From four nearby starts the old rule took 4.2 to 5.7 s on that step, and the new 4.2 to 4.5. The 3.7 was luck.

## Links that waver

**Decision.** A link keeps its level, a mean over 2 s of being pressed. Once its capacity has been far above that and come back, it is held within 4% of the level, until it is 150 ms of its work ahead or behind (`rate/level.go`).

On [126 real machines](real-machines-with-capacities.md) steady links were believed to carry 100 to 300% of the truth as a step began, and 65 to 135% later. The simulator shows the same once its shaper deals shares one period late,
gives each machine a bucket of 20 ms, and machines stall: 1.18 ± 0.31 of the truth in a step's first 0.6 s, and then 1.05 ± 0.23.

Larkspur's mean capacities, `-shrink 40 -relays 10 -lane 20 -shaper 50ms`, with stalls of 15 ms for up to a fifth of the time. Each row is 16 or 24 steps, ± 0.025 s.

| | Sync | Repairs |
| --- | --- | --- |
| no shaper or stalls | 2.14 | 0.003 |
| before | 2.40 | 0.044 |
| told the truth; in the table only | 2.17; 2.29 | 0.010; 0.034 |
| never believed over 1.05 of the truth; never under 0.95 | 2.25; 2.36 | 0.013; 0.048 |
| slowed probes bounded like the others | 2.37 | 0.042 |
| the planner's forecast, with less doubt | 2.40 | 0.042 |
| believing the capacity as far as it has forecast (250387ac) | 2.41 | 0.039 |
| a ceiling at the level | 2.34 | 0.026 |
| **held to the level, after one bluff;** after two | 2.31; 2.34 | 0.026; 0.030 |

As it stands, with `-stall 8ms`, it takes 2.29 s against 2.37. On `larkspur`, holding after one bluff cost 0.02 s and after two 0.015, both within the noise. One large bluff counts, or two small: after one small one a clean link had passed for wavering.
On the real machines an earlier form kept beliefs at 97 to 110%, and half of the hosts held their results about 0.12 s sooner in later steps (two runs of five).

We expected the forecast to win, since it has no thresholds. But a shaper's excursion outlasts a round trip, so it seems to be borne out.

## What is left

- **The first step** starts from 1.44 ± 0.39 of the truth, and takes 2.50 s where the truth gives 2.22. One more first probe, of 300 ms at 1.3 times what was found, gave 1.03 ± 0.06 and 2.29 s; one of 150 ms gave nothing.
  It was not kept: it costs a third of a step's bytes on every network, and links would have to take turns, or each would measure its part of an uplink.
- A link that swings behind a shaper took 3.0 s for 2.6: no short probe can see it slump. That was not timed again.
- A link that wavers ignores a probe's rise, and follows a fall by half about 0.4 s later than another.
