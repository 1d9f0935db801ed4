// Package record is what a chaos run leaves behind: one file, to which every
// client and the harness append what they did and what they got back.
//
// The file's order is the order of events. A client records a call before it
// makes it and a result after it has it, so a cause always precedes its effect.
package record

import (
	"fmt"
	"time"
)

// Kind says what an event is.
type Kind string

// What the harness records.
const (
	Began   Kind = "began"   // the first event; Setup
	Faulted Kind = "faulted" // Fault is about to be applied
	Undone  Kind = "undone"  // Fault has been undone
	Demand  Kind = "demand"  // faults stay as they are until all that is owed is seen
	Release Kind = "release" // the demand has been met, or has run out of time
	Crashed Kind = "crashed" // a process died of something other than a fault; Error
	Ended   Kind = "ended"   // the last event that counts
)

// What a client records.
const (
	Started  Kind = "started"  // a new process on Host
	Counted  Kind = "counted"  // Counters
	Failed   Kind = "failed"   // a call that had no right to fail; Error
	Joined   Kind = "joined"   // Job, Commits, and in Step the last that committed
	Fetched  Kind = "fetched"  // Job, Step, Ops with Output or Error; or only Error, if it could not learn its groups
	Entered  Kind = "entered"  // Job, Step, Commits, Ops with Input, and perhaps Abort
	Summed   Kind = "summed"   // the host's operations are done, so its vote is near
	Finished Kind = "finished" // Job, Step, Outcome, and Ops as they now are
	Opened   Kind = "opened"   // Host is about to send Bytes of Stream to Peer
	Wrote    Kind = "wrote"    // Bytes of Stream were accepted; perhaps Error
	Read     Kind = "read"     // Bytes of Stream were read, with Digest; EOF unless Error

	// In the elastic job.
	Left     Kind = "left"      // Host is about to close it, and will join again
	Behind   Kind = "behind"    // Host is not a member, and is about to catch up
	CaughtUp Kind = "caught up" // Commits, and in Ops each group's state as Output
	Seats    Kind = "seats"     // with a grace, Host has heard that the job now has these Members
)

// Outcome is how a step ended at one host.
type Outcome string

// A step that is InDoubt is Finished a second time.
const (
	Committed Outcome = "committed"
	Aborted   Outcome = "aborted"
	InDoubt   Outcome = "in doubt"
	Excluded  Outcome = "excluded"
)

// Event is one line of the record. Its Kind says which fields count.
type Event struct {
	Kind  Kind      `json:"kind"`
	At    time.Time `json:"at"`
	Host  Host      `json:"host,omitzero"`
	Error string    `json:"error,omitempty"`

	Setup    *Setup    `json:"setup,omitempty"`
	Fault    *Fault    `json:"fault,omitempty"`
	Counters *Counters `json:"counters,omitempty"`

	Job     string  `json:"job,omitempty"`
	Step    uint64  `json:"step,omitempty"`
	Commits uint64  `json:"commits,omitempty"`
	Ops     []Op    `json:"ops,omitempty"`
	Outcome Outcome `json:"outcome,omitempty"`
	Blamed  string  `json:"blamed,omitempty"`
	// Of the elastic job: the sites that a step committed among, and the hash of the state that it was entered with.
	Members []string `json:"members,omitempty"`
	History uint64   `json:"history,omitempty"`
	// Dealt is the dealt groups that the host has in a step that it has Entered, or had in the one that it has Fetched.
	Dealt []int `json:"dealt,omitempty"`
	// Replayed says that the step had committed before the host entered it.
	Replayed bool `json:"replayed,omitempty"`
	// Abort says that the client will abort this step or stream on purpose.
	Abort bool `json:"abort,omitempty"`
	// Overdue is how long after the caller's deadline Commit returned.
	Overdue time.Duration `json:"overdue,omitempty"`
	// Frozen is how long, during the step, the whole process did not run at all.
	Frozen time.Duration `json:"frozen,omitempty"`
	// FrozenOverdue is the part of Frozen that came after the deadline.
	FrozenOverdue time.Duration `json:"frozen_overdue,omitempty"`
	// Disturbed says that the last committed result changed after its commit.
	Disturbed bool `json:"disturbed,omitempty"`

	// Stream names one direction of a connection; see Reply.
	Stream uint64 `json:"stream,omitempty"`
	Peer   Host   `json:"peer,omitzero"`
	Bytes  int64  `json:"bytes,omitempty"`
	Digest string `json:"digest,omitempty"`
	// Unread marks a stream whose reader never reads, and whose writer never stops.
	Unread bool `json:"unread,omitempty"`
}

// Reply is set in the name of the direction that the accepting end writes.
const Reply = 1

// Host is a training host.
type Host struct {
	Site string `json:"site"`
	N    int    `json:"n"`
}

// String spells the host as a fault's target does.
func (h Host) String() string { return fmt.Sprintf("host/%s/%d", h.Site, h.N) }

// The values of Op.Kind.
const (
	AllReduce     = "all-reduce"
	ReduceScatter = "reduce-scatter"
	AllGather     = "all-gather"
	Broadcast     = "broadcast"
	Barrier       = "barrier"
)

// Call is what all the members of a group must agree on.
type Call struct {
	Group   int    `json:"group"`
	Index   int    `json:"index"` // among the group's operations in the step
	Kind    string `json:"kind,omitempty"`
	Type    string `json:"type,omitempty"`
	Count   int    `json:"count,omitempty"` // elements in one input
	Average bool   `json:"average,omitempty"`
	Root    int    `json:"root,omitempty"`
	// Rounds marks inputs whose sum depends on the order of adding. The record
	// keeps such a result whole, and not only its digest.
	Rounds bool `json:"rounds,omitempty"`
}

// Op is one host's part in an operation.
type Op struct {
	Call
	Key    uint64 `json:"key,omitempty"`    // from which the input was made
	Input  string `json:"input,omitempty"`  // digest of src
	Output string `json:"output,omitempty"` // digest of dst
	Error  string `json:"error,omitempty"`
}

// Fault is a fault as the scenario format spells it.
type Fault struct {
	ID      int      `json:"id"`
	Do      string   `json:"do"`
	Targets []string `json:"targets"`
	Pct     float64  `json:"pct,omitempty"`
	Ms      float64  `json:"ms,omitempty"`
	Mbps    float64  `json:"mbps,omitempty"`
	Size    int      `json:"size,omitempty"`
}

// Counters are some of an endpoint's, since its process started.
type Counters struct {
	Resent     uint64 `json:"resent"`
	Duplicates uint64 `json:"duplicates"`
	Rejected   uint64 `json:"rejected"`
	Buffered   int64  `json:"buffered"`
	Planned    bool   `json:"planned"`
}
