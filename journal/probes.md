# Probes after real gaps

**Decision.** Every link is probed just before each step, at a time that the trainer may give (`Job.Expect`), and the result is hurried to the plan.

## The problem

With its own gaps of 22 s, `larkspur.json` was slower than with 6 s. The leader deals about 0.4 of a step before any of it is measured, so the probe before it decides much.
On real processes at 1/100, 22 s gaps left 22 of 30 links probed and the believed capacities 11% wrong, against 26 and 6% with short gaps. There were five faults.

| Fault | Now |
| --- | --- |
| The budget lost 31% in a rest of 22 s, and a site's last links were refused | It decays only under work. A site probes all its links or none |
| A link's peak, which sizes its probe, decayed too | Likewise, and a probe is repeated up to twice that peak |
| The result waited up to 1.25 s for a bulletin, a plan and another bulletin | A row that moves by a tenth at rest brings all three forward |
| The first gap was guessed at 5 s, and then by doubling | The guess is repeated every 3 s, or each quarter of the rest so far, for 40 s. Or the trainer says |
| Links left pulsing, or wrongly thought to have a bucket, were skipped | They are probed. Behind a bucket only a probe that is slowed counts |

## What it gains

Simulated, 48 paired steps with 22 s gaps and no word from a trainer: 2.554 s before, and 0.088 ± 0.022 s less with all five, for 0.017 more bytes over six steps. The second step went from 2.79 s to 2.51.
At a step's start the table is now 3 to 6% wrong. With 6 s gaps `rough.json` gained 7%, and `policed.json` and `gusty.json` nothing.

We did not time each alone. Prototypes had given 0.03 s for hurrying and 0.03 for probing until a link fills, both ± 0.03, and 0.12 for a planner that is told the truth, which bounds them all.
Nor has `Job.Expect` been timed in a whole run: of the scenarios only `overlap.json` has a backward pass to announce.

## A wrong guess

**"The first gap's extra probes can be a debt."** The second step gained 0.29 s, the third and fourth then went unprobed, and the mean did not move (0.005 ± 0.026 s). Those probes are now free, once for each lead.

## What is left

The worst of the 48 steps still takes 3.7 s. It is a link that collapses during the step, which no probe foresees.
