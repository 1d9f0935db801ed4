# What a site's return costs the members

A state now passes through 16 MB of a rank's shared memory, and is never joined up in the rank that shares it. How its pieces travel is unchanged:
two other ways were tried, and neither was better overall.

## Memory

[The state already came from all members at once](catching-up.md). But a member's rank copied its tensors, saved those to a buffer, and copied that to shared memory,
which it kept for ever. The returning rank did the like in reverse. So a site could run out of memory because another had failed.

`share_state` and `take_state` now carry pieces, and `Elastic` writes a small head and then each tensor's own memory (`_packed.py`).
One run of each, with a state of 400 MB on a busy machine; the agent's own copy is not counted:

| A rank's | Before | After |
| --- | --- | --- |
| memory at its peak, at a member | +1,176 MB | +16 MB |
| and afterwards | +776 MB | +16 MB |
| CPU time to share, for which its next step waits | 1.4 s | 0.33 s |
| memory at its peak, at the returning site | +1,602 MB | +843 MB |
| and afterwards | +502 MB | +38 MB |

What is left grows with the state. A member's agent holds one copy, as it must: training changes the tensors. The returning agent holds two for a moment, as it joins the pieces.
The returning rank holds the bytes, to load them again after an epoch that it passes over, and the tensors for `load_state_dict()`. Views of the bytes would save those, but an optimizer keeps what it is given, and would train them.

## The links

In `exodus.json` the state arrives between two steps. The worst case is a job with no gap: in the simulator, steps of 2 MB, sent raw, and a state of 48 MB.
The site was wholly dead before. One run of each gives how much slower the steps were during the fetch, and how many it lasted:

| Pieces take | 4 even sites | 6 uneven | 6 other uneven | 6 behind uplinks of 3 MB/s |
| --- | --- | --- | --- | --- |
| **the planned paths** | +3%, 11 | 0%, 5 | -2%, 5 | +26%, 9 |
| those, but give way to any chunk that their host has waiting (947ed992, which has the networks too) | +1%, 25 | +2%, 5 | -3%, 6 | +21%, 9 |
| the direct link, and give way | -1%, 29 | -4%, 6 | -7%, 8 | +23%, 9 |

On a slightly earlier tree the planned paths gave +3, +9, +5 and +39%, and the direct link alone -3, +1, -1 and +31%. So single runs are good to a few percent, and to ten behind uplinks.
The direct link was not taken because it leaves a lone member one path.

We guessed that giving way at the host would mend the uplinks, since a relay ranks the classes only within a lane. It hardly did, and doubled the even fetch.
The cause was not traced; probably a step's chunks wait at the relays and the uplink, where the host cannot see them.

Since then the state is background traffic, which the hosts pace by the table.

## The step at which it enters

That hid the largest cost. All figures are simulated, of one run each.

**It restarted the sum.** A site was seated whenever it drew level. On `exodus.json`'s links with gaps of 6 s, two returns in four came 2.0 and 2.7 s into a sum, and those steps took 4.96 and 5.69 s.
A site that first draws level amid a sum now lets that finish (`chase.go`): they took 3.46 and 3.63 s, and the site entered a step later, in the gap.
It yields only once, or a job with no gaps would never take it. We first had it yield to members that were still computing too. But under PyTorch a replay costs a whole pass, so it would then have entered later in the next step than in this.

**The members paused too readily.** One commit in a site's first second of replaying made it *outrun*, though a step took longer than that. It is now timed over three commits.
On four even sites with steps of 0.89 s and no gap, the step of entry went from 2.52 s to 1.75.

**Giving way can cost more than it spares.** Each step that the state waits adds a result to fetch, and those do not give way. Four sites behind uplinks of 4 MB/s, steps of 0.91 s with no gap, and a state of four gradients:

| The state gives way | Steps that it took | Each | The step of entry |
| --- | --- | --- | --- |
| always | 17 | +15% | 9.1 s |
| **while it comes as fast as results pile up** | 10 | +16% | 5.0 s |
| while it comes twice as fast | 10 | +16% | 5.0 s |

With a gap of 1 s the rule changes nothing: five steps at +9%, and an entry that costs 0.9 s. On even links with that gap it is four steps at +4%, and an entry that costs nothing.
On `sixteen.json` with gaps of 6 s, Mumbai was back in three steps, none of which took over 4.7 s; the usual is 4.5.

**What is still open.**

- A few members whose steps fill their uplinks with no gap cannot stay within a tenth: three send four gradients a step, and the returning site needs more than a fifth.
- A sole member's steps need no link, so its results can pile up far faster than any fetch. In 6 of 500 drawn runs with large steps, sites were still replaying a minute after the faults, while it paused. Pausing for the state itself would be shorter, but needs the hosts to report its progress.
- A site computes for its first step only once it is level, and the members wait for that: up to one step's compute, once. The lab does not show this, since its steps are due at all sites together.
- If only the site's hosts were down, the members were using its relays as a way through, and lose that: +28% on the even sites, to about the time without that site.
