// Package commit decides whether each step of a job commits or aborts, at every host together. It has what the two kinds of
// job share. Package fixed has one host's part in a job of fixed members, and package elastic the same for a job whose members
// change. Neither imports the other. Both are state machines that are handed time and messages, and keep nothing on disk.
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
// a delegate accepts it once it sees every site's vote, so a commit takes two wide-area delays, and no fewer will do (model/shortcuts.pml). An abort goes through
// a led ballot, so that all hosts give the same reason (fault.go). Nobody is told of a commit before two relays have noted it (notes.go).
//
// The ledger (ledger.go) sums up the decided steps. As none commits without every host, a host that lags can read all that
// it missed from any later ledger, or from a will (will.go), but for the reasons for many aborts (reasons.go).
//
// # A view
//
// A view names the incarnation of every host, and only those vote. No step's decree changes that. A host's Views (views.go)
// has the relays choose the next, which holds a settlement of the open step (settlement.go).
//
// # Messages
//
// Hosts talk to their delegate, and delegates to each other. All repeat their whole state, so loss, duplication and reordering need no other care.
// News that a step waits for goes by two relays (Config.Hasten).
//
// # Files
//
//	what a caller gives and gets   config.go, fault.go, label.go, failure.go
//	the open step                  stepstate.go, stage.go, tally.go, paxos.go, notes.go
//	the decided steps              ledger.go, reasons.go, will.go
//	the view                       views.go, settlement.go
//	signatures                     secret.go
//	both kinds' messages           message.go, clash.go, hash.go
//
// Package model has the models for spin, and package committest the relays and samples that both kinds' tests use.
package commit
