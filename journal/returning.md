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

**What is still open.**

- Behind a shared uplink, steps that overlap the fetch are a quarter slower. The relays would have to rank classes across lanes.
- If only the site's hosts were down, the members were using its relays as a way through, and lose that: +28% on the even sites, to about the time without that site.
- A site that does not gain in its first second of replaying [makes the members pause](seats.md). That step took two to six times the usual here, and is not in the table.
