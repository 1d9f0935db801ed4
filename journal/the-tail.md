# The two ends of a step, and links that shrink

**Decision.** No new protocol. A dozen small faults were mended, which together take about 0.15 s from the simulated main job, and 0.1 s from the real one.
**That is not enough for its limit of 2.35 s.** Letting a receiver get results from any holder was modelled in four forms, and not built.

Figures are simulated unless marked, with one standard error: `larkspur.json` at 1/40, 4 relays and 2 hosts a site, and 0.84 of the bytes in place of the codec.

## The account

Every link was sampled each 20 ms, and every chunk traced. Times are seconds of the whole network, over 48 steps with 22 s gaps. The floor is 1.96 s, uncompressed.

| | before | after |
| --- | --- | --- |
| links busy | 1.78 | 1.74 |
| idle in the first 0.5 s | 0.06 | 0.05 |
| idle in mid-step | 0.14 | 0.08 |
| idle in the last 0.6 s | 0.32 | 0.28 |
| commit | 0.15 | 0.16 |
| **step** | **2.467** | **2.322** |
| worst step, whose floor is 2.85 s | 3.87 | 3.47 |
| bytes over six steps; first copies alone | 1.006; 0.867 | 0.982; 0.849 |

"After" is a prototype of what was kept, and has other changes of the same days too, such as a strict order among slices that are assigned together.
About 0.09 s of the end is the last chunks' flight. In about one step of ten a single site's links are the limit, and the others must idle.

On real processes, wide, on an idle machine:

| | before (59e39763) | after |
| --- | --- | --- |
| 7 steps from 185 s, 4 s gaps, alternately | 2.51, 2.49, 2.52 | 2.40, 2.43, 2.43 (b332e7c2, with the toll, idle links and opening switched on) |
| the file's 12 steps, with each gap cut to 5 s in the traces too; floor 1.935 | not run | 2.41, 2.40, 2.42 (8d1d9206) |
| their worst step; their bytes | | 2.79, 2.78, 2.83; 0.964 |

Simulated in that shape with the true gaps, those steps take 2.34 s and 0.973 of the bytes (one run). Real commits take 0.17 s, which includes hashing the results once more, and real links fill a little later.

## What was kept

Each figure is that change's own effect, from runs in which four to eight switches were varied together in a balanced design: 144 to 336 steps, with 5 s gaps.
Two studies of 48 steps differ by ±0.02 to 0.04 s by chance, so this tells far more for the CPU than one pair for each change.

| Fault | Now | Seconds |
| --- | --- | --- |
| At a step's start the table shows no backlog, so chunks took detours over links about to be full | A large step takes none for 0.2 s, unless a link has jammed | -0.025 ± 0.014; bytes -0.023 |
| The plan evens out backlogs, which counted chunks that were waiting for inputs. So hubs' links idled while leaves' links queued | Those weigh 0.6 | -0.025 ± 0.014 |
| The last sums queued by age, with hops still to go | The last 0.3 s of slices go by their remaining hops | -0.003 ± 0.014; in the model -0.012 ± 0.002 |
| Behind 150 ms of queue, results took whichever link the table showed free, and all chose the same | That rule is removed. `gusty.json`, for which it was made, did not move (+0.02 ± 0.08, with the next two) | -0.037 ± 0.012 |
| A holder's own link idled while its result queued for another | It takes its idle link, at a toll of 50 ms | -0.015 ± 0.012 |
| [Openings](openings.md) were stars round the central sites, which left other links idle | After a large step they are the plan's trees | -0.035 ± 0.012 |
| A link that shrank while half used was not "fed", and went unnoticed for 0.6 s | A long queue counts at a fifth of the rate | -0.016 ± 0.014 |
| Its lanes then mended lost chunks for 2.5 s, unknown to table and hosts | Beyond 0.3 s of repairs, those chunks are bounced | -0.002 ± 0.014; with the one above, one step went from 3.11 to 2.19 |
| Its trunk narrowed, but the dropped lanes each went on mending at the new pace. It overflowed for seconds | They count among those that share the rate | -0.032 ± 0.012 |
| Haste began at 10%, which on a long link is half its queue before any news | At most 12 ms of queue in the first round | -0.015 ± 0.012 |
| Haste grew while lanes used only 70% of it, and the next burst overflowed | It grows at 90% | **+0.018 ± 0.012** |
| A probe that lost its last packets was overrated by up to twice, and one judged too soon was underrated | It counts its whole length, and waits for all lanes | +0.006 ± 0.012 |

The last two show no gain on this narrow shape. They were found on the wide one, where we could not afford to time them alone. The first of them also slows the discovery of a link that has grown, and is the one to try removing.

## Elsewhere

Against 59e39763, so with others' changes too. `gusty.json` -4.0 ± 1.4%, `policed.json` -4.7 ± 2.6%, `rough.json` -4 ± 4%, and `crowded.json` -4%, where tenants keep 0.68 against 0.67 (12 steps each).
Each of the two halves of the work gained `cloud.json` and `sixteen.json` 1 to 2% (8 steps). Calls of 4 kB to 21 MB at a quarter of the rate did not move.

**The corpus gained nothing:** +0.7 ± 1.0% on 56 networks from seed 1000. Of those, 39 have two or three sites (+1.1 ± 1.4%), where there is little to choose.

## A model, and what it ruled out

A simulated step costs 5 s of CPU. So we wrote a model of chunks and queues round the real planner, which costs 0.05 s (`internal/lab/xmodel` in f1829ff8).
Untuned, it gave 2.49 s where the simulator gave 2.47, with much the same idle times. It found the first two faults above. Its errors are about ±0.003, or ±0.012 where marked *.

| In the model | Seconds |
| --- | --- |
| any free link sends the rarest result that its far end lacks, knowing all at once: a bound, which cannot be built | -0.10*; -0.055 after the small mends |
| a free link takes over a queued result that it holds too, knowing all at once | -0.04* |
| a holder with a long queue refers the receiver to another holder, by a message | -0.014; -0.001 after the small mends |
| a holder splits a queued result's receivers when one of its links falls idle | -0.02; nothing beyond deciding once, which was kept |
| the planner balances sums and results apart, so that every link has early and late work | -0.02; -0.006 after the small mends. Weighed ten times as much, +0.25* |
| that only for the last slices; shallower last trees; a margin for thin links; plans twice as often | under 0.004 each |
| the last 0.2 s assigned early | +0.015 |
| 12 ms less at every hop | -0.038 |

We had expected any-holder to be the prize. But the last chunk nearly always follows a *sum* that queued at a weak site, and nobody else holds that.

## What lost in the simulator

| | Seconds | In |
| --- | --- | --- |
| an overdue urgent chunk, and all behind it, copied over a nearly idle detour | +0.017 ± 0.018; bytes +0.02 | f1829ff8 |
| only that chunk, and only over a quite idle one | +0.009 ± 0.008 | bb6ac43f |
| assigning 0.2 s ahead, not 0.3; 0.38 s | +0.028 ± 0.012; +0.037 ± 0.009 | b332e7c2 |
| further ahead only until the first results come | -0.015 ± 0.008, and when repeated +0.010 ± 0.009 | bb6ac43f |
| an opening twice as long | +0.015 ± 0.008 | bb6ac43f |
| a detour's backlog as its links' greatest, not their sum | +0.007 ± 0.012; bytes +0.007 | b332e7c2 |
| parity by what a round trip costs, and more at the very end; a little in mid-step | -0.005; -0.002, both ± 0.012 | b332e7c2 |
| an idle lane may send 10 ms at once | +0.003 ± 0.012 | b332e7c2 |
| probes at 1.5 times the capacity, not twice | +0.007 ± 0.008; bytes -0.002 | bb6ac43f |
| a second, faster probe of a link that has outgrown its [proof](shapers.md) | +0.27 behind shapers | 5e31914f |

The model had favoured the shorter lookahead, the detours and the parity, by 0.01 to 0.02 each. It is good for ruling out, and not for choosing.

## What is left

- A link that shrinks in the last half second still costs 0.3 s.
- Links are a fifth idle from 0.2 to 0.4 s, while the first sums are on their way.
- A link that was slumped when the cluster started is underrated for some steps after it comes back.
- Of the bytes beyond the codec's 0.852, headers are 0.040, probes 0.033, parity 0.020, control 0.014, and frames' heads and detours 0.007. Half of the probes come before the second step.

## An earlier try

**Neither try gained beyond noise, so neither is kept.** Both are in 8deacaad.

Figures are changes of the mean in paired studies (`scripts/study.sh NAME -gap 6s`), with one standard error.

| | `larkspur.json`, 48 steps of 2.58 s | `sixteen.json`, 12 steps of 4.46 s |
| --- | --- | --- |
| A chunk of the tail that is 0.1 s overdue is copied over an idle detour, and its link's queue takes detours at once | -0.028 ± 0.020, 23 faster; 1.1% more bytes | +0.003 ± 0.024 |
| In the last 0.3 s a result leaves its tree behind 40 ms of queue, not 150 | -0.007 ± 0.019 | +0.041 ± 0.040 |

The first agrees with an earlier prototype's -0.03, so it may be real. But fewer than half of the steps were faster, and it is one more reason to resend. It would take some 200 pairs to tell.
