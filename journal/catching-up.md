# Catching up while the others train

A site that comes back fetches one copy of the state, and then the results of every step that has committed since. Its caller replays those
steps through its ordinary loop, and the site is admitted when it is nearly level. We chose this because it is the only option in which
the members never wait for the state, however large it is and however short their steps.

## The problem

The state is four times a gradient, and changes with every commit. It takes about two sync times to move, so it fits between two steps only if the job computes for longer than that.

## The options

Only the last was built.

| Option | What it costs |
| --- | --- |
| Fetch between two steps, and start again if a commit comes first | With short steps the site never gets in. |
| Admit the site at once, and hold the commit until it has the state | Every member waits for whatever part of the transfer outlasts a step, and for a site that may die meanwhile. |
| Have the caller supply a function that applies a result | A second copy of its update, clipping and schedule, which must agree with the first to the bit. |
| **Replay the missed steps through the same calls** | Members hold a copy of the state and of the results meanwhile. A replayed step computes a gradient that nobody reads, unless the caller asks `Step.Replayed`. |

## How it works

- The record says after which commit the state is kept, so that every host of every member saves the same one. That changes only with a step's outcome, since callers look between steps.
- Every member is asked for a blob's size and hash. The site takes the hash that most give, asks those members for pieces, and checks the whole.
- A member is kept busy with as many pieces as it sent in the last 0.6 s. So no rate is configured, and a slow member holds up the end by 0.6 s at most.
- Pieces are bulk traffic: they take the planned paths, and yield to steps.
- Results are fetched up to 64 commits ahead. One at a time, a far site would never gain on steps of one round trip.
- A site is admitted when it has applied what had committed half a second to a second ago. Demanding that it be level would keep it out of a fast job for ever,
  since its news is a round trip old. It still votes only once it has replayed the rest.

## What it costs the others

In `exodus.json` the state takes 5 to 7 s and arrives between two steps, so it costs nothing. With one second between steps, in virtual time and at 1/30,
the step that shared the links with it took 4.62 s, about 0.55 s more than usual. The next, in which the site was a member but had one result still to
fetch, took about 1.2 s more. Sending a result to such a site while it is being summed would save that, and has not been built.

## Limits

A caller that computes while it replays gains only the sync time in each step. At Larkspur a site that needs 8 s for the state would take about
three more steps to draw level, and the step after its admission would wait for it to fetch one result. The lab does not show this: its hosts
compute nothing, so a site that has the state by the next step takes part in it.

**One failure is open.** At 11e2b87, `go test ./internal/sim -run TestElasticSeeds -seed 7924` has a site two lossy hops from members that commit 14 steps a second.
It replays about 5 a second, and never gets in. Nothing wrong is committed. We suspect that each commit's results are asked about one by one, of every member,
in messages that are not resent, and that one lost request holds up the rest for 2 s. Asking for runs of commits, reliably, is the next thing to try.
