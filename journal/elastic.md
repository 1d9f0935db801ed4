# Changing a job's members

**Since replaced in part:** seats now change only by [a decree on the relays](views.md), and a step's decree leaves them alone.

An elastic job is a chain of Paxos decrees, in which each decree chooses the whole next record of the job, its members included,
and the members of one record are the acceptors of the next. A step's outcome and a change of members are therefore one decision by one majority.
We chose this because it needs no second protocol to agree with the first, no disk and no controller. It is a state machine of its own
(`commit.Elastic`), so a job of fixed members runs the code that it ran before. [catching-up.md](catching-up.md) has the other half.

## The problem

One dead host stopped every site: steps aborted every 30 s until a person started a new job. The job must go on, but two sides of a
partition must never both do so, and hosts forget everything when they restart.

## The design

- **A seat belongs to processes, not to a site.** It names every host's incarnation. A host that learns of its exclusion takes a new incarnation,
  so "was excluded", "restarted" and "is new" are one case, and nothing said under an old seat counts for a new one.
- **A plain commit keeps the leaderless fast ballot.** Anything else is a led ballot, whose leader is the lowest member that is heard. So no site is waited for.
- **A change of members uses no step number.** Every host starts the open step again from its inputs, under a new view, which names the
  chunks. No partial sum is kept, so no rule has to find out whose input is in it.
- **A quorum must have lost a site** before it is left out, and a step must be waiting for it. If leaving it out would not let the job go on, it is waited for.
- **Founding takes every listed site.** Each proposes a hash of all incarnations, and only while none of its hosts knows of a job. A majority would
  not do: sites that restart behind a partition would found a second job.
- **The record keeps each site's last exit**, with the count of commits then. A site that was cut off after its vote learns from it whether its step committed.

## Options that lost

These were rejected by argument, before any was built.

| Option | Why not |
| --- | --- |
| Teach `commit.Member` to change its sites | Its ledger, its lone aborts and its jumps of 10^9 all rest on "no step commits without every host". Each would need a second case. |
| Abort the step, and let the caller try again | In PyTorch that is another forward and backward pass: 22 s at Larkspur, for a sum of 3 s. It remains the answer when the caller has already seen a result. |
| Keep the slices that were finished | They hold the lost site's input and the rest do not, so the step would have no one set of members. |
| Decide members in a protocol beside the steps | Two majorities, which a partition can make disagree about one step. |
| Let a minority go on once the majority is known to have restarted | That majority may have left it out and admitted others first. The job is lost instead, and says so, [unless `MinSites` rules that out](bugs/lost-though-nobody-could-go-on.md). |

## What a loss costs

The step takes the time until the fault, the patience, one round trip and a whole sum again. With a patience of 2 s that came to 7.2 to 8.0 s on
`exodus.json`, where 8 are allowed. We had guessed that a failed relay silences a host for a second; in the simulator, at 180 ms round trips, none does for
0.8 s. So the default is 1.5 s. A ballot also begins as soon as a member falls quiet, and a job whose members have no plan yet, or whose
controller has gone with its site, improvises its trees.

| `exodus.json` | steps that lose a site (limit 8 s) | other steps over 1.5 x floor + 0.5 s | steps until a member again |
| --- | --- | --- | --- |
| virtual time; 1/10, 4 relays, 4 hosts, uncompressed | 6.73, 7.34, 5.64, 6.20 s | one of 12: step 10 took 4.34 s, and 3.69 are allowed | 2 |
| real processes on a crowded machine; 1/50, patience 2 s | 7.17, 7.56, 5.76, 6.57 s | one of 12: step 7 took 4.89 s, and 4.31 are allowed | 2 |
| the same, with 1.5 s; 1/50 | 7.62, 6.18, 5.53, 5.90 s | step 0 took 5.68 s, and 3.35 are allowed | 2 |

Step 10 is the first with Oregon back, and we blamed its lanes. But two links out of its neighbours collapse then: with no fault at all,
a step at that moment of the traces takes 3.73 s. Two more runs with real processes verified every step that they took, but other work kept four to six
times as many threads runnable as there were cores, and single steps took up to 20 s. No run has been made on an idle machine.

## How it was checked

**The model** (`elastic.pml`) came first. It lets a leader propose any roster one site away, with or without a commit. Its three planted bugs are each found within 12,000 states.
Founding, hosts within a site and liveness are not in it.

| sites | founders | rounds | led ballots a round | restarts | states | in `make test` |
| --- | --- | --- | --- | --- | --- | --- |
| 2 | 2 | 3 | 1 | 1 | 1,933,019 | yes |
| 2 | 2 | 2 | 2 | 1 | 8,763,595 | |
| 3 | 2 | 2 | 1 | 1 | 1,881,786 | yes |
| 3 | 3 | 1 | 2 | 0; 1 | 979,277; 7,068,551 | the first |
| 3 | 3 | 2 | 1 | 1 | 87,839,964 | |
| 4 | 4 | 1 | 1 | 0 | 137,619 | yes |

**The simulator** gives each seed a second run, with an elastic job. To the usual faults it adds lost sites, polite leaving, late sites and spares.
It found no wrong result or split, and these hangs:

- A spare for a site's first host could not help a job of two members: the dead host was only silent, so the other was never a quorum. A spare now says whom it
  replaces. We first let any new delegate stand for that, but a machine that reboots would then have declared its own live spare dead.
- Two spares for first hosts could not find each other. Spares are now listed for all sites.
- A site that left counted as settled at once, since a new incarnation has heard nobody. Its own hosts were then never told.
- Two sites that were admitted together, as the last old member left, each waited for the other to have the missing result.
- Notices repeated every 50 ms for as long as a vote was pending, and filled a lane whose rate had fallen to 3.8 kB/s. They now slow down after half a second.
- A delegate that left stopped waiting for a host that could be heard but could not hear it, though that host had yet to be told.
- A far site that computed as long as the members began each step just after it had committed, and so was never admitted. It now asks for a
  seat as soon as it has had to wait for a result.
- A founder that restarted with a longer list of sites never agreed with the others on a founding. Each now waits for every site that any of its own lists.
- A site whose fetch had failed asked for a newer state, from a job that had too few sites to commit one.
- If every founder restarts and none has been told of a later site, they found a second job. That is a limit, and is in the promises.
