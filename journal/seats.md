# A site is seated only when it is level

A site that catches up gets its seat only once all its hosts hold the state after every commit. If it cannot gain on the members, they
pause by not committing their open step. We chose this because it makes "a node catches up before it votes" true by one comparison, and
the pause needs no new field in the record and no new kind of decision. It replaces the admission in [catching-up.md](catching-up.md).

## The problem

Sites used to be seated when they were *nearly* level, or when they were outrun, and then replayed the rest as members. They counted towards the majority
and towards `MinSites` meanwhile. With two founders and two such sites, two pauses of 3 s made the newcomers vote out the only holders of
the state, which dropped it: the job was lost, and no process had died. And a member that was left out in the middle of a replayed step
committed it at one host and was told *excluded* at another, so a collective under `if attempt.committed` hung.

## The options

| Option | Why not |
| --- | --- |
| No replay: the members always pause for the whole state | The least code by far. But every return would stop the job for two sync times, also where replaying costs it nothing. |
| Keep the early seat, but with no vote until level | Two kinds of member, and every count of votes needs a case for it. |
| A flag in the record that keeps members from beginning a step | A decree to set it and one to clear it. A caller that computes after `Begin` would be held up before its work and not after. |
| Each member withholds its vote | A caller's deadline would then abort a step that could have committed. |
| **Members do not accept the commit** | The step is summed once in vain, and aborts if a result of it was seen. A deadline just lets it commit. |

The site itself finds that it is outrun, and says so. We first had each member time it, as before; but then one member that disagreed was enough
to commit on the fast ballot. One rule (fewer than 1.1 steps for each commit, over a second) now covers both the site that is nearly level and the one that is
too slow, where there were three. A site that has stopped replaying is waited for only 5 s beyond twice its last step: the old code waited for ever.

## A site's hosts go together

With the early seat gone, one host could still replay a step that its neighbour could not, since members bound what they keep host by host. So the hosts catch up as a *team*:
each says what it holds, the delegate says when all do, and only then does a fetched state or a replayed step count. A host that gives up or restarts ends the team.
This costs one LAN round trip a step. We first left the state out of it, and only steps in. That hangs PyTorch: one rank returns from `catch_up` and waits for its
neighbour, which is waiting in `catch_up` for it.

The simulator found one wrong state in this new code, within 2,500 seeds. A host that had been a member fetched again while its delegate was paused, and took
the delegate's word on its *former* team for this one's. A host now forgets the team when it loses its seat, and checks the count.

## A pause no longer restarts a fetch

Members dropped the state at the first commit at which they did not hear the site, which took half of `Patience`. They now keep it for 30 s.
With one host paused for 1 s in every 6, the old code had no member after a minute (`TestShortPausesOnlyDelayAFetch`).

## One Paxos, and one way to fetch

`commit/paxos.go` is generic in its value: a step's fault, or an elastic job's next record. `transfer` serves both a restarted host and a returning site.
It leaves loss to the transport, where the old elastic protocol sent its requests unreliably and had three rules of its own for those that were lost.
The rule that slowed news to a returning site went too: the members pause instead, and `TestTalkLeavesASlowLinkRoomForResults` passes without it.

A digest is now a sum of the pieces' hashes. So a result that was hashed for its vote can be served as it is, no gigabyte is hashed under the lock, and
pieces are kept as they come. One message could make a host allocate 256 GiB; now it holds only what has really been sent.

All this did not make the code much smaller. `commit` and `collective` had 8,246 lines, and with `transfer` have 8,314. About 400 lines of duplicates went, and about as many came for
the team, the answer of a closed job, a rank's wait reaching its neighbours, and the reports of who is a member.

## On `exodus.json`

Real processes at 1/50, on a machine with a load average of 20 to 30 on 32 cores. All 16 steps were verified.

| fault | the step that loses the site (limit 8 s) | steps from its return until it is a member (limit 4) |
| --- | --- | --- |
| Tokyo killed | 6.42 s | 2 |
| Oregon cut off | 6.98 s | 2 |
| one host of Seoul killed | 5.52 s | 2 |
| Dublin killed | 6.47 s | it does not return |
