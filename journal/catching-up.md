# Catching up while the others train

A site that comes back fetches one copy of the state, and then the results of every step that has committed since. Its caller replays those
steps through its ordinary loop, and the site is admitted when it is nearly level. We chose this because it is the only option in which
the members never wait for the state, however large it is and however short their steps. They do wait for a site that replays too slowly to gain on them,
since nothing else would ever let it in.

The admission of a site that is only nearly level, and the protocol for fetching, have since been [replaced](seats.md).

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

## A site that does not gain

At 11e2b87, `go test ./internal/lab/sim -run TestElasticSeeds -seed 7924` had three sites behind one link of 1 MB/s, and members that committed 14 steps a second.
They replayed about 5 a second, and never got in. Nothing wrong was committed.

We guessed that a lost request held up the rest for 2 s. That was part of it (see below), but the trace first showed a crowded link. Its relay dropped 47,000 frames, and members sent 2,500 pieces
45,000 times. A member that seemed silent had its pieces asked for again while the first copies were still on their way, and those were thrown away when they came.

But no way of fetching helps a site whose links carry fewer results than the members make. As a member it would slow the job to its own pace; outside, it cannot. So we made two changes.

- **Waste less.** A missing piece is taken from whoever sends it, a member queues no second copy of a piece, and nobody is asked about a blob that is already underway.
- **Admit a site that is outrun.** If over 3 s and eight commits it replays some steps, but fewer than 1.1 for each commit, it is admitted as if it were level.
  The next step waits for its vote, so the job stands still and the links are the site's alone. This needed no new message. A site that replays nothing is not admitted, since the wait might never end.

| Time until the site is a member | Before | Waste less | Admit | Both |
| --- | --- | --- | --- | --- |
| Links of 150 kB/s (`TestASiteThatCannotKeepUpIsAdmitted`) | over 60 s | over 60 s | over 60 s | 51 s |
| Links of 600 kB/s that lose 2%, two hosts a site | over 60 s | over 60 s | 17 s | 17 s |

Those runs judged over 4 s. With 3 s the first takes 41 s. Seed 7924 passes at 11e2b87 with the admission alone, and with both. Wasting less changes that run before its trouble begins, so the seed says nothing about it.

The price is one long step: as long as the site needs for all that committed since the state was kept. In the scripted test that is most of the 41 s.
Slowing every step a little would spread the same wait more evenly, and has not been built.

## Talk that keeps out the results

Of 100,000 seeds at 31c63eb, six more had a lone member, and a second site that could not get back. We traced two. In 51477 a tenant filled the link, and in 82450 the lane's
rate fell as low as 4 kB/s. Control messages go first and left no room for pieces. In 51477 the site replayed nothing for half a minute, so it was not admitted as outrun.
`TestTalkLeavesASlowLinkRoomForResults` shows the same on a plain link of 80 kB/s, and led to three changes.

- **Lost requests are noticed.** They held their room for as long as the member answered others. With eight lost, it was asked for one piece a round trip: five a second.
  A request now counts as lost once one that was made 0.6 s later has been answered.
- **Inquiries about results are repeated ever more rarely**, up to 2.4 s apart. There were 192 every 0.3 s.
- **News to and from a site that is catching up** goes at most ten times a second, and not with every step. On a fast link this delays admission by about half a second.

| Changes | None | Lost requests | And inquiries | Or news | Inquiries and news alone | All |
| --- | --- | --- | --- | --- | --- | --- |
| Time until the site is a member | over 60 s | over 60 s | 37 s | 47 s | 59 s | 17 s |

All seven seeds pass at 31c63eb with these changes. That is weak evidence, since the changes move a run from its first seconds; the scripted tests are the proof.

**What is still open.** With that job, of dozens of steps a second, the site needs 49 s on a link of 50 kB/s, and is not in after 60 s at 30 kB/s or less. Asking about runs of commits
would cut the talk further. Why the lane's rate fell so far in 82450 is not known.
