// Package elastic is the commit protocol of a job whose members change. A Member is one host's part in it, with a seat or without.
// Package commit gives the guarantees, and has the ledger, Paxos and the views.
//
// A job may go on without a site that is only late (grace.go), and begins to sum without a silent one before it is left out (trial.go).
//
// # Files
//
//	the host              Member (member.go, record.go)
//	its messages          post (post.go, notice.go, brief.go, rivals.go)
//	the open step         delegate (delegate.go, tally.go, assembly.go, agenda.go, grace.go, trial.go)
//	who comes next        agenda.go, chase.go
//	the next view         regroup.go
//	who has the state     reports.go, mending.go, absentees.go
//	beginning, and again  founding.go, roll.go, revival.go
//	hosts that lag        will.go, untold.go, reasons.go
package elastic
