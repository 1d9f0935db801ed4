# A grace for late sites

**A late site loses its seat by an ordinary change of view, keeps its state, and replays the step.** The code is `grace.go` in `host/commit` and `host/collective`.

## The problem

Every step waited for the latest site. `ExcludeLate` left one out only at the callers' deadline, with an abort, and it then fetched the whole state, which is four gradients.

## Options

Only the last was built.

| | For | Against |
| --- | --- | --- |
| The late site keeps its seat, and is excused from one step | No change of view | A seat would no longer mean that a site holds the state, and a commit would no longer need every seat's vote. Settlements, mending and wills all rest on those two |
| Its endpoint takes part with no input, into buffers of its own | It has the result as soon as the others, so the next step loses nothing | The endpoint must learn operations and labels that its caller has yet to give, and the leader may be the late one. Who is excused must still be agreed before any sum |
| **It leaves, and comes back as a site that has fetched the state already** | No rule of voting changes, and replays exist | Two changes of view, and the result reaches it only after the commit |

The second would be the faster, by the time to fetch one result.

## How it works

- Each delegate times the grace from when it sees `MinSites` sites waiting. Promises are asked for at half of it.
- The record lists the sites that are *owed* results. Members copy their results for those, as for a site that is catching up, but nobody is asked for a state. A step's ruling drops a site that has given up, or been silent for 30 s.
- The late caller's step is held until its fate is known. It then turns into a replay, aborts, or runs after all because the members have become too few.
- A site that is left out for silence is treated alike, at no further cost.

## Wrong guesses

- **That a site would be in the next step once it had its seat.** It gets the result later than the others, so it is late by as much again, for ever. A site that is seated during a step now gets that much longer.
- **That it would ask for its seat with its next step,** as a returning site does. A caller that computes first missed two steps. It asks as soon as it has replayed.
- **That members alone need keep the results.** Grace seeds 90 and 336 had sites that were late in turn, until no member was left that had an old result. A late site now keeps what it has, and adds what it replays.
- **A site that arrives while the others sum is level,** and would have been seated, so that the sum began a third time. It now waits for the outcome, unless they need it.
- An independent check found three faults. A late site that gave up its state kept its team, and hung if its hosts then fetched different ones. A late site that aborted its step asked for a state from after that step, which the members could not commit without it.
  And PyTorch's last comparison had the grace too, so a site that had diverged and was late for it ended with no error. Closing steps now go on until one lacks nobody.
- **That the sealed members' wishes could simply be united.** The same check had two sites each find the other late, across a one-way silence, and the next view had no seats. Wishes about fit sites now never leave fewer than `MinSites`.
- Founders reach their first step seconds apart, and a PyTorch run's first step carries a checkpoint. So there is no grace before the first commit.

## What it gains

On three sites in the lab, with a sync of 0.40 s and a grace of 0.5 s, a site that was 8 s late made one step take 1.11 s, where it would have waited the 8 s. The next three took 0.41 to 0.47 s without it.

On `sixteen.json`, simulated, a late site costs its step 1.4 s with a grace of 1 s. A trial, as for a silent site, could save at most the 0.4 s of the change of view, and was not built.

## The judge

`TestGraceSeeds` is `TestElasticSeeds` with a grace and hosts that dawdle, and in a third of its runs no fault. It checks every result against the inputs of the members, at the late site too.
From the times at which callers sealed, it demands that a site which is left out was late by the grace. With no fault, none may fetch a state.

`braid lab chaos --grace` does the like on real processes. Its judge must excuse a site that was late, so the grace is a flag: given to every third seed, it had weakened those. Seeds 7001 to 7008 broke no promise in 254 faults.

## A hundred steps on sixteen sites

```sh
braid lab generate --unrest sixteen --seed 3 > unrest.json     # and with --calm
braid lab --scenario unrest.json --scale 100 --relays 2 --hosts 1 --compute 5
```

Seed 3 has the most faults of the first three: 12 late sites, 5 that are lost and return, and 11 relays that die amid a step. On 07393d7e both runs were made once, side by side on 32 cores. Each verified all 100 steps.

| | Mean | From step 13 on | Worst |
| --- | --- | --- | --- |
| no faults | 4.66 s | 4.43 | 8.15 |
| with faults | 4.94 s, +6% | 4.76, +7% | 9.82 |

Other work crowded the machine in steps 2 to 12, which have both worst steps, and twice more. That raises both means, and so flatters the ratio a little: a quiet step took 4.1 s.
A step that left out a late site took 5.5 to 7.1 s, and one that lost a site 7.1 to 9.1. A lost site missed four to six steps. No site was left out that had not been struck.
A first try was stopped after eight steps: at a load of 145, steps took up to 30 s with no fault. The file's own gaps of 20 s were not tried.
