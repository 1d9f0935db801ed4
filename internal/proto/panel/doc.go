// Package panel is what relays keep on disk for jobs, so that each run has one history.
//
// A run goes through numbered views. The relays on a view's panel are the Paxos acceptors that choose its
// successor, and any relay can fence a run whose name is being taken. Hosts drive all of it: a relay only answers.
//
// # Guarantees
//
//   - What a relay grants is on its disk before it answers.
//   - Every answer names the relay's life, which is new at each start, and its copy of the run, which is
//     drawn when the run first reaches its disk. So a host can tell a relay that may have forgotten.
//   - A life follows another only if its disk has all that the other granted (anchor.go).
//   - No run is dropped. One that has ended shrinks to its id, which overrides any record of it for ever.
//   - A relay's key speaks for that relay alone (signed.go), and cannot make up a view, a fence or an end (warrant.go).
//   - The check of a running job does not wait for the disk.
//
// # Map
//
// record.go has what is kept, and question.go what is asked. An Acceptor (acceptor.go) answers from a
// Storage (store.go), whose keys are in index.go. A Desk (desk.go) stands between it and the relay's
// forwarding, and catches up from other relays (pull.go, elders.go). unsaved.go is for a disk that cannot be written, and wills.go for hosts' last words.
package panel
