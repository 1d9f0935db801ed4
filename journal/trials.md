# Summing without a site before it is left out

**The members begin the sum without a silent site 0.75 s before its patience ends, and vote on it only if the site is then left out.** The code is `host/commit/trial.go`.

## The problem

The step of `exodus.json` that lost a site took 7.4 s, where 6.0 are wanted. In the simulator it has three parts: 0.8 s until the fault, 1.7 s of patience and change of view,
and a whole sum again. Five sites need 2.7 to 4.0 s for that, where six need 2.2 to 3.3, since the lost site's links have gone too. Only the second part is idle.

## Options

Only the last was built.

| | Why not |
| --- | --- |
| A shorter patience | It leaves out healthy sites more often |
| Leave a site out once its lanes are down, or a relay has seen a host end | Lanes are down in a short outage too. A host's end helps only the cheapest case, which takes 5.1 s already |
| Keep the slices that were finished | They hold the lost site's input, and the rest do not |
| Decide by a ruling that the sum begins again | Two round trips of the 0.9 s that there is to gain |
| Sum into buffers of its own, so that the first run can go on | A second copy of every result, and both runs would share the links |
| **Each host begins by itself, under the id that the next view would have** | A site that is heard again after 0.75 to 1.5 s costs a ruling and a fresh sum |

A trial begins only if every member that is heard has sealed the step, waits for none of its results, and has no broadcast from that site. So a trial that comes to nothing is unseen by their callers.
A job with error feedback has none, since it would lose its residuals.

## What it gains

Virtual time, `exodus.json`'s links at 1/50, 4 relays and 2 hosts a site, with the fault 0.8 s into a step. Each column is one run, at its own moment of the traces.

| Lost | Tokyo | Tokyo | Oregon, with the controller | Oregon | Dublin | Dublin | a host | a host |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| before, s | 6.40 | 6.53 | 7.23 | 5.82 | 5.86 | 5.78 | 5.21 | 5.14 |
| with trials | 5.77 | 5.76 | 6.41 | 5.23 | 4.78 | 4.80 | 5.09 | 5.00 |
| the next step, with five sites | 3.85 | 3.82 | 4.05 | 3.64 | 3.83 | 2.72 | 2.62 | 2.67 |

On real processes at 1/50, one run of `exodus.json` on four cores of a busy machine verified all 16 steps. The four that lose a site took 6.05, 7.14, 6.48 and 5.70 s, so **6.0 s is not met** there.
Its steps with no fault took 2.8 to 4.1 s. The floor of the worst step's sum is 3.52 s, and a trial begins 1.7 s into it. No run has been made on an idle machine.

No rule for leaving a site out has changed.

## Down to six seconds

The worst step loses Oregon, and the controller with it. A trace of every link showed the second sum crossing from Asia 1.8 times a byte, where 1.3 would do. So the trees were the cause, and not the patience.

| Simulated, at four moments of the traces; one run each | 153 s | 155 s | 36 s | 226 s |
| --- | --- | --- | --- | --- |
| before | 6.60 | 6.58 | 5.23 | 5.08 |
| a lower guess of the rate (0.4 of the least inflow, for 2/3) | 6.59 | 6.21 | 4.85 | 5.20 |
| a toll of 0.2 a hop, for 1 | 6.97 | 6.74 | 4.89 | 5.41 |
| flatter prices (0.2 s, for 0.07) | 6.59 | 6.63 | 4.96 | 5.09 |
| *the controller at another site* | 6.09 | 6.21 | 4.75 | 5.14 |
| **a guess from the cuts, and trees grown by regret** | 5.94 | 6.22 | 4.80 | 5.37 |
| those, and a toll of 0.4 | 5.83 | 6.18 | 4.84 | 5.37 |

- **The guess** (`schedule/guess.go`) is the tightest bound over a series of divisions of the sites, with their uplinks. It gives 2.98 s for that sum, whose floor is 2.90, and 2.72 s for `sixteen.json`, whose floor is 2.76.
- **Regret.** Prim's rule is wrong on one-way prices: Tokyo crossed first because that was cheapest, and Seoul, whose link to Tokyo was thin, then had to cross too. Now the site joins first that has the least to gain by waiting.
  By itself, on the table of that moment, it took a mix's finishing time from 1.42 to 1.25 times the bound. Over 90 tables of five of those sites it was 1.24 to 1.21, on `sixteen.json` nothing, and on 100 generated networks 1.230 to 1.224.
  Moving subtrees afterwards, as rooted flows do, gave 1.32 alone and nothing on top. No toll gave 1.21, with trees half as high again.
- **A site that misses a host** now says so, and the others begin a trial: at 2.0 s into the step, for 3.0. Not if some host has voted, as those of other groups may have by then.
  To let those begin again, a delegate would have to withhold votes that it holds, which was judged not worth the risk.

On real processes, on an idle machine, at 1/50 with 4 relays and 2 hosts a site. Each of the file's four faults struck the second step of a run of its own, at its moment of the traces. The commits took turns, and the later has others' work on the data path too.

| Lost | Tokyo | Oregon | a host | Dublin |
| --- | --- | --- | --- | --- |
| 97d43fa2 | 5.72, 6.10, 5.57 | 7.33, 7.36, 7.10 | 5.41, 5.37, 5.40 | 4.54, 4.55, 4.47 |
| c94198a5 | 5.39, 5.61, 5.32 | 5.77, 5.52, 5.61 | 4.64, 4.47, 4.49 | 4.64, 4.46, 4.26 |

The margin is thin. The whole file at 1/100, on four busy cores, reached Oregon's loss 2 s later in the traces, and took 6.13 s.
What is left is 1.6 s until the trial, 3.6 s with the thin links full, and 0.5 s for the last slices and the commit. Lanes are seen to be down only 0.1 to 0.25 s before the trial begins.

## A wrong guess

At first a host that had begun a trial no longer said that it could spare the site, which was not among its members any more. Those who had yet to hear that never began, and the
gain was 0.1 to 0.8 s, by luck of timing.

Elastic seed 197 showed the one way in which a caller can notice. The silent site had used a result early, though no other had, so the step that was run again aborted there.
