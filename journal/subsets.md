# Trees for a job on some of the sites

**Decision.** A job stays in its site's row for as long as it is open, and a new one is gossiped at once. A step that has no
plan assigns only a window of its slices, so the rest take up trees when they come. If a controller is alive and the job is under 1.5 s old,
that window is 256 kB: waiting for the plan is quicker than starting without it. (Such a step [now improvises](smaller.md) its trees, and does not wait.)

## The problem

A job that left out one site took 14 s a step on 16 machines, against 2.7 s for all sites. There were two causes.

1. A relay forgot a host's work after 200 ms, and an idle host reports every 500 ms. So between steps the job flickered out of the
   table, and the planner dropped its trees. A job on all sites never noticed, since that set is always planned.
2. With no plan, the leader gave every slice to a direct ring in the step's first instant. The plan came a moment later, to no effect.

In the simulator, on four of five like sites, the busiest link should carry half of the gradient:

| Fixed | Result |
| --- | --- |
| neither, or only the first | the first step puts 1.5 gradients on one link |
| only the second | the third step puts 1.27 |
| both | under 1 in all six steps |

Having the planner remember sets for a minute would have hidden the first cause, but only for gaps under a minute.
Planning every subset ahead is 57 packings for six sites, and out of reach for twelve.

## Measured

`braid lab --without SITES` on `larkspur.json`, four steps each, 3 s apart, uncompressed. The floor counts only the links among the
job's sites; detours through the others can beat it. `make bench BENCH=subset` holds every step to 1.5 x its floor + 0.5 s.

| Left out | Scale | First step | Worst | Floor | Limit |
| --- | --- | --- | --- | --- | --- |
| seoul | 1/30 | 2.68 s | 2.82 s | 2.0-2.1 s | 3.5-3.7 s |
| oregon, the controller's site | 1/50 | 3.07 s | 3.15 s | 2.3-2.4 s | 3.9-4.1 s |
| virginia, frankfurt, seoul | 1/50 | 3.88 s | 3.95 s | 3.9-4.4 s | 6.4-7.1 s |

The last two were first run at 1/30 with a load average of 60 on 32 cores. Each then had one step of over 9 s, with thousands of chunks
resent, and the second row two more of 3.8 and 4.0 s.
