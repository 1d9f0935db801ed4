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

A lost host starts no trial, since its site is still heard. No rule for leaving a site out has changed.

## A wrong guess

At first a host that had begun a trial no longer said that it could spare the site, which was not among its members any more. Those who had yet to hear that never began, and the
gain was 0.1 to 0.8 s, by luck of timing.

Elastic seed 197 showed the one way in which a caller can notice. The silent site had used a result early, though no other had, so the step that was run again aborted there.
