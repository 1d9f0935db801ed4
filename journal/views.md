# One way to change a view

**A view's successor is chosen by Paxos on the disks of a few relays at the job's own sites.** Steps keep their Paxos in the hosts' memory, and sync nothing.
We chose this because hosts that restart have forgotten, so they cannot decide who is current; and relays are the only other processes that a job must reach anyway.
The code is `internal/host/succession`, and `views.go`, `settlement.go`, `reform.go` and `regroup.go` in `internal/host/commit`. [Names](names.md) are a separate matter.

## The problem

A process that had been replaced [could still commit](bugs/relays-forget-a-successor.md), and seven more known issues lost or stalled a job. Eighteen tests were expected to fail. A round of patches had not closed them.

We guessed that the cause was the relays' lack of disks. That was half of it. With notes that survived restarts perfectly, eight of the eighteen were cured, three wrong answers became waits, and seven were unchanged.
The other half was that a view changed in six ways: by unanimity, a majority, half, a sole member, a revival or a founding. Each had to be fenced against all the others.

## Options

| | Why it lost |
| --- | --- |
| The old notes, on disk | Keeps every rule, and believes an old disk |
| One registry for the cluster | Two of six sites, cut off, could not restart a host |
| A register for each site | No restart while one of two relays is dead. A site's only relay has nobody to catch up from |
| etcd's raft (v3.7.0) among the relays | It assumes that a voter's storage never goes back. With one of three voters reset, it committed two values at one index. Its election timer is not seeded, so the simulator could not replay it |
| A sync in every step | It would save the one job that is still lost, when most first hosts restart and all others have voted. Every step would pay for that |
| **One decree for each view, on a panel that the hosts move** | Chosen |

## The rules, and what breaks without each

The switches are in `succession/model`. The numbers are the states that `spin` searched before it found two histories, or a number used twice.

| Rule | Without it |
| --- | --- |
| A voter with another copy is not trusted to remember | `TRUST_EMPTY`, 133 |
| Nor is the heaviest that has restarted, unless all answer: an old disk cannot be known from inside | `TRUST_DISK`, 5,801 |
| Only a relay that answers every phase in one life counts | `ANY_LIFE`, 648 |
| The promises are asked for twice | `ASK_ONCE`, 4 million; it takes four voters, three ballots and two empty disks |
| A relay that has left the cluster file never counts | `REMOVED`, 612 |
| A run is never dropped for its age | `DROP`, 2,174 |
| Both panels are required until every host has said so, and a sealed host never does | `NO_JOINT`, `NEWEST_ONLY`, `SEALED_MOVES` |
| Half of the delegates settle a step; fewer only if a host has not voted, and numbers then jump | `FEW_SEALS`, `ALL_VOTED`, `NO_JUMP` |
| A fixed job's settlement aborts one more step, which a host may have refused | `NO_FINAL_ABORT` |

`REMOVED` and `DROP` were in the first design, and were found only when the decree and the moves were modelled together. The models also find the limit: two bad disks, or an old one that is a panel's only voter.
`go test ./internal/host/.../model` runs the searches of up to 400,000 states and four larger ones, and `-states` raises that. Those of up to 5 million were run on the models as they are. The seven larger ones were run only on the design's,
before `view.pml` let a sealed host learn outcomes and refuse a step, as the code does.

## What building it changed

- **A majority still ends a fixed job's step after a restart,** with an abort after which the view runs no more. Only the seats wait for the decree. So callers hear of a restart even when the panel has no quorum.
- **A settlement cannot wait for the hosts.** Of two sites, one's agent restarts and does not join for minutes; the other has voted, and is in doubt. So a successor may have the old seats and a closed ledger, and a second decree fills it.
- **A host must know whether a view names it,** or its "I have not voted" proves nothing: it may be a replaced process. Lists of processes do not fit a frame at 8,192 hosts. We first planned a bitmap of the places that had changed,
  which fails across a view with no new seats. Now each host notes a view's id before it can be proposed. That also replaced the delegate's word that a host was admitted.
- **An elastic abort waits for the view that is on its way,** for up to 1.5 s. Otherwise a site that is left out for being late would begin another step first.
- **A view with the same seats keeps the votes.** Otherwise a needless seal would abort a step whose results had been read.
- We expected [`survivor-is-not-whole`](bugs/survivor-is-not-whole.md) to stay in part. It went with three lines, once a settlement could leave the seats alone.

## What failed

- A wait named its relays only while one ballot had long been unanswered. Rival proposers kept outbidding each other, so it often named nothing (seeds 1462, and elastic 384). It now lasts until some ballot has a quorum.
- One failed disk kept a job from ever being called lost, though the others' copies were gone for good (seed 148). A failed disk is now taken to mend, and the rest are counted.
- A step's check was repeated at gaps that doubled to 0.5 s. With half of all messages lost, a step took over 4 s. It is now repeated about as often as a vote.
- A will carried a refusal's cause but not its text, and the heir did not ask for that.
- One member sealed to leave a site out, and another won the ballot with half of the seals, before it had heard enough accusers. It chose the same seats, 1,836 times in 75 s (succession seed 3943).
  A sealed member's wish now counts, and a view with the same seats waits up to 1.5 s for the seals of all who can be heard.
- A job was called lost once its missing voters had left the cluster file. An independent check lost one of two sites so, by one dead machine and the documented way to replace a relay. It now waits, and says to put that relay back.
- A sole member sealed on promises that it had got early, one of whose two relays had died since, and waited for ever. It no longer prepares early. The same wait remains if that relay dies during the decree's own few milliseconds.
- A survivor that had heard of most delegates' restarts still voted until the promises came, and so lost the job. With slow disks that window was over a second. An independent check found it.
- A sealed host that was no delegate could still vote. No test showed it, since nobody was left to count that vote; a reading did.

## What it costs

In the simulator, with six sites of two relays and two hosts, round trips of 120 ms and 0.5% loss. Medians of seven seeds, in seconds, with the worst in brackets; each is the time until the next commit.

| | Before | Now |
| --- | --- | --- |
| a step of a fixed job, of 64 KiB | 0.33 (0.40) | 0.34 (0.35) |
| the same, with two sites | 0.27 (0.31) | 0.27 (0.27) |
| a step of an elastic job | 0.32 (0.33) | 0.32 (0.32) |
| a fixed job is founded | 0.69 (0.81) | 0.69 (0.75) |
| an elastic job is founded | 0.69 (0.69) | 0.87 (0.87) |
| a fixed job's first host restarts | 1.30 (1.42) | 1.42 (1.54) |
| the same, with two sites | 1.13 (1.19) | 1.26 (1.44) |
| an elastic job's first host restarts | 1.08 (1.12) | 1.17 (1.17) |
| a site loses power, and is left out | 2.06 (2.11) | 2.07 (2.07) |
| it comes back | 3.60 (4.03) | 4.00 (4.15) |

The design expected leaving a site out to take 0.3 s longer. Getting the promises as soon as a member falls quiet left 0.13 s. The rest went when each delegate sealed along with its accusation, and did not wait to be asked.

The protocol's own CPU time rose by 44%, in a test with no data that includes the relays' answers. Every message named the run byte by byte, and repeated the view's entries. Without that it is 27% above what it was: about 0.2 ms in each step, at each site.

## Lines

We expected to save 1,100 lines, and added about as many. These are all the lines outside tests, with comments.

| | Before | Now |
| --- | --- | --- |
| `host/commit` | 6,931 | 6,367 |
| `host/succession` | | 461 |
| `host/naming` | | 1,329 |
| the hosts' side | 6,931 | 8,157 |
| the relays' side: the notebook and inquiries; `proto/panel` and `sys/runstore` | 229 | 2,056 |

Eight files went, with 1,601 lines. The estimate had counted four more, of 854, for founding and for spares; the models then showed that founding needs them. It had allowed nothing for the fences, which came later.

One engine for both kinds of job might save 800 lines, by our count of what the two do alike: gossip, summing up a site, and their methods' plumbing. We did not build it. What differs is most of the rest: whom an abort names,
whether a host that is no delegate can carry the past, and whether a newcomer keeps it. And an elastic notice carries every seat, which a fixed job's steps would then pay for.
The two share the step's Paxos, the settlement, and all that touches relays.

`elastic.pml` went too, since it modelled a step's decree that changes seats. Its other claims, that a site is level before it is seated and that no result outlives its members, are left to the simulator and chaos, which have planted bugs for both.
