# Committing a step

**Since replaced in part:** half of the delegates no longer decide a step, and no site ends a view alone. [A decree on the relays](views.md) does both.

## The problem

A step must commit or abort at every host together (promise 2). Its latency is added to every step's
sync time. Hosts restart with nothing, so no rule may lean on a disk, and a majority of sites must
never hang.

## The design

`internal/host/commit` is a pure state machine; its package comment has the map.

- **State gossip, one message type.** Each member repeats its whole state to its neighbours: at once
  on a change, every 50-100 ms while something is pending, every 500 ms otherwise. Hosts talk to their
  site's delegate, and delegates to each other. A host whose delegate is quiet asks the other
  delegates for outcomes.
- **A ledger, not a log.** No step commits without every host, so a laggard has missed at most one
  commit, of the step it voted on. Four counters and the faults since the last commit say everything.
- **Views.** A view names every host's incarnation, and only those vote or accept. A restarted host
  has no seat, so it cannot answer for what it forgot. Its view ends with a final abort that names its
  site. A vote already cast stays cast, and the step gets 2 s more to commit.
- **One Paxos decree a step.** The first ballot has no leader and carries only commit. Aborts go
  through a led ballot, lowest audible site first, so that every host names the same site.

In virtual time, with 50 ms between sites, every host knows of a commit two wide-area delays and two
LAN delays after the last vote. Six sites of 64 hosts send 2,100 messages to open and commit a step.

## Options that lost

These were rejected by argument, before any was built.

| Option | Why not |
| --- | --- |
| Install a view as soon as all sites look free, and abort when two collide | A restart during the exchange gives two views with one first step, and each later rule needs a case for it. A second exchange (all propose the same view) makes that impossible, for one more delay at joining only. |
| With two sites, abort alone whenever the peer is silent and my acceptor has accepted nothing | If that site then restarts, a peer that accepted commit cannot tell what happened, and one restart loses the job. Now a site aborts alone only before it has voted, and exactly half of the delegates are a quorum once the rest have restarted. The price: a site that has voted stays in doubt until its peer is back, as the promise allows. |
| Let a site that aborts alone go on to the next step | It could run far ahead and die, and the others would commit numbers that it had aborted. A lone abort now ends the view. |
| Let a restarted host keep the ledger it hears | A job started again under the same name would inherit the last one's past. A newcomer only passes it on until it is in a view. |

## Accepting each vote separately: built, and no faster

On Larkspur a commit takes 172 ms after the last vote. A delegate accepts only once it has seen every
vote, and its acceptance must then travel too, so we blamed two long delays in a row. In Paxos Commit
proper, each vote is accepted by itself and needs only a nearly straight path through a majority. We
guessed 110 to 120 ms, and built it (6e1a521; the design that stays is as in f2b7620).

| In virtual time, with Larkspur's delays | all votes at once (kept) | each vote by itself |
| --- | --- | --- |
| sites vote together | 172.2 ms | 172.2 ms |
| one site votes last: Virginia (best), Seoul (worst) | 116.2, 172.2 ms | 116.2, 172.2 ms |
| votes spread over 50 ms, mean of 200 steps | 157.2 ms | 157.2 ms |
| votes spread over 200 ms, mean of 200 steps | 146.6 ms | 146.5 ms |
| simulated sync time, mean of 3 steps each from 0, 100 and 200 s | 2.76 s | 2.76 s |
| messages between 12 sites to open and commit a step | 924 | 2,244 |

The guess left out the voter, which must also learn that its own vote is safe. For it the path is a
round trip. A job survives the restart of any three of six delegates, so three other sites must hold
Seoul's vote before Seoul may commit, and its third nearest, Virginia, is 172 ms there and back. The
first design already meets that bound (`TestCommitTakesOneRoundTripToAMajority`). Only a weaker promise
could beat it. The new one passed the package's tests and was taken out, since it also sent more and
made the model too large: four sites with one led ballot passed 12 million states without finishing.

## Limits

- A host's old incarnation must have stopped by the time its new one speaks. Two live copies of every
  delegate could form two half quorums.
- If more than half of the delegates restart and some survivor has not voted, the job goes on. Aborts
  that only the dead knew of are forgotten, so step numbers jump to the next multiple of 10^9 (at first
  they were used again: see `bugs-chaos.md`). Commits are never forgotten.
  If every survivor has voted, the job is lost, and all are told.
- Numbers also jump when a site aborts alone because a restart has spoilt the majority (`bugs-chaos.md`).
- If every host restarts, the job begins again. Otherwise [no number is used twice](step-numbers.md).
- A lone abort may name a different site from the one that the other side names. So may a host that
  misses more than six distinct faults in a row, and can ask nobody: it names its own for those that have been forgotten.

## How it was checked

- **Scripts**, including a partition and a kill swept across every message of a step.
- **Seeded faults**: loss up to 50%, copies up to 20 s late, one-way cuts, pauses, crashes, restarts
  and rejoins, on 11 layouts of 1 to 6 sites, then healing and a demand for progress. 2,200 seeds run
  with the tests. 100,000 ran with no violation (`-run TestRandomFaults -seeds 100000`).
- **A Promela model** of one step, searched whole by spin. It finds a split outcome when a site decides
  without a quorum, and when a restarted acceptor keeps its seat. Forming views is not in the model.

  | sites | led ballots | states | seconds |
  | --- | --- | --- | --- |
  | 2 | 4 | 99,676 | 0.2 |
  | 3 | 3 | 2,115,458 | 4.6 |
  | 4 | 2 | 2,703,679 | 6.5 |

  The first version also tracked who had copied the outcome. It took 40.6 million states for three
  sites, and did not finish for four in two minutes.
- **Fourteen safety rules were taken out, one at a time.** The scripts and 1,100 seeds caught only nine.
  The five missed included Paxos's own rule that a leader keeps the value reported to it: gossip nearly
  always brings that value earlier. Each now has a script in `race_test.go`, and all fourteen are caught.

## Bugs found

The tests found none in the protocol. They found these in themselves:

- The first 100,000 seeds failed 29 times with "committed with 0 votes", all on one site of three hosts.
  There one call can commit a step, end the view and enter the next, and the checker looked for the
  votes in the new view. It now looks in the view that the step ran in. The same seeds then passed.
- Three scripts in `race_test.go` failed as first written. One never set up its ordering. One counted
  Patience from the opening, though a last word arrived after it. One tripped on the reuse of step
  numbers, and was made to check only the living hosts. An independent check found that weaker than
  the promise: it checks every host again, and numbers are no longer reused.
