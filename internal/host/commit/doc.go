// Package commit decides whether each step of a job commits or aborts, at
// every host together. A Member is one host's part in that: a state machine
// that is handed time and messages, and keeps nothing on disk.
//
// # Guarantees
//
//   - A step commits only if every host voted for it and the sites' digests
//     agree. No step commits at one host and aborts at another.
//   - A majority of sites that can talk always decides. A minority waits, and
//     learns the outcome when it is heard again.
//   - A host that restarts has no say in any step of its former life.
//   - Only if more than half of the delegates restart can the job be lost, and
//     then it says so (ErrLost).
//
// They rest on one assumption: once a host's new Member has been heard, no message of its old
// one is passed on, which package transport sees to. One that finds commits which it never
// voted on has been replaced, and stops alone (ErrReplaced), as does one whose relays say so (tenure.go). If more than half of the delegates restart, aborts
// that only they knew of are forgotten, so a job that goes on skips to numbers
// that they cannot have used (Member.Skip). A commit is never forgotten so.
// It also skips when a site aborts alone, for a majority that a restart has spoilt.
// A number is used again only by a job that begins anew, once every host has restarted.
//
// # Map
//
// Members repeat their whole state to their neighbours (message.go, gossip.go),
// so loss, duplication and reordering need no other care. A site's first host
// is its delegate. Hosts talk to their delegate, and delegates to each other.
//
// Steps are numbered, and one is open at a time. The ledger (ledger.go) sums up
// those decided. As no step commits without every host, a host that lags can
// read all it missed from any later ledger, but for the reasons for many aborts (reasons.go).
//
// Steps run in a view (view.go), which names the incarnation of every host.
// Only those incarnations count as voters and acceptors. A restart ends the
// view with a final abort, which frees its members to form the next. Each host
// notes a view before it can be installed, in case it never hears more (offer.go).
//
// Each step is one decree of Paxos among the delegates (paxos.go, round.go). The fast
// ballot has no leader and can only carry commit: a delegate accepts it once it
// sees every site's vote, so a commit takes two wide-area delays. An abort goes
// through a led ballot, so that all hosts name the same site (blame.go, verdict.go).
//
// Where Paxos cannot run, a member that knows commit to be impossible, because
// it has not voted, ends the view by itself (stranded.go).
//
// # Elastic jobs
//
// An Elastic (elastic.go) is the same for a job whose members change. Each round
// of the same Paxos chooses the job's whole next record (record.go): a step's
// outcome, a new list of members, or both. The members of one record are the
// acceptors of the next, so there is one membership at a time. Hosts repeat their
// state here too (notice.go, post.go). A delegate sums up its site (delegate.go),
// gathers what the members say (assembly.go), and works out what to propose (agenda.go).
// A site is seated only once all its hosts hold the state after every commit. Until then
// it has no vote, and if it cannot gain on the members it asks them to pause (chase.go).
// One that has lost a host keeps its seat while no other is whole (mending.go), and survivors may outlive their majority (revival.go, census.go).
// Founders first ask the whole cluster for the job (founding.go), and a host that a spare has replaced is fenced (fence.go).
// Half of the members, or a sole one, decide only with their relays as witnesses (alone.go, sole.go, witness.go).
package commit
