// Package commit decides whether each step of a job commits or aborts, at every host together. A Member is one
// host's part in that, and an Elastic is the same for a job whose members change. Both are state machines
// that are handed time and messages, and keep nothing on disk.
//
// # Guarantees
//
//   - A step commits only if every host of its view voted for it, and the sites' digests
//     agree. No step commits at one host and aborts at another, and no number is used twice in a run.
//   - A majority of sites that can talk always decides. A minority waits, and learns the outcome when it is heard again.
//   - A host that restarts has no say in any step of its former life. One that has been replaced stops (ErrReplaced).
//   - If nobody can tell how a step ended, or the relays have lost too much to choose the next view, the job says so (ErrLost).
//
// They rest on two other packages: a view has one successor (package succession), and a name has one run (package naming).
// Package transport sees to it that once a host's new process has been heard, no message of its old one is passed on.
//
// # A step
//
// Steps are numbered, and one is open at a time. A site's first host is its delegate, and casts the site's vote (stepstate.go, label.go).
// Each step is one decree of Paxos among the delegates (paxos.go). The fast ballot has no leader and can only carry commit:
// a delegate accepts it once it sees every site's vote, so a commit takes two wide-area delays. An abort goes through
// a led ballot, so that all hosts give the same reason (fault.go). Nobody is told of a commit before two relays have noted it (notes.go).
//
// The ledger (ledger.go) sums up the decided steps. As none commits without every host, a host that lags can read all that
// it missed from any later ledger, or from a will (will.go, untold.go), but for the reasons for many aborts (reasons.go).
//
// # A view
//
// A view names the incarnation of every host, and only those vote. No step's decree changes that. A host's views (views.go)
// has the relays choose the next, which holds a settlement of the open step (settlement.go).
//
// An elastic job may go on without a site that is only late (grace.go), and begins to sum without a silent one before it is left out (trial.go).
//
// # The two kinds of job
//
// Hosts talk to their delegate, and delegates to each other. All repeat their whole state, so loss, duplication and reordering need no other care.
//
//	                   fixed                                   elastic
//	the host           Member (member.go, memory.go)           Elastic (elastic.go, record.go)
//	its messages       neighbourhood (neighbours.go,           post (post.go, notice.go,
//	                   message.go, gossip.go)                  brief.go, rivals.go)
//	the open step      round (round.go, blame.go,              delegate, assembly, agenda
//	                   verdict.go, refusal.go)
//	who comes next     gathering (gathering.go, offer.go)      agenda.go, chase.go, mending.go
//	the next view      reformer (reform.go)                    regroup.go
//	beginning, ending  gathering.go, closing.go                founding.go, revival.go, finish.go
package commit
