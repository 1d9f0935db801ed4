package panel

import (
	"slices"

	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/wire"
)

// Verb is what a question asks for. Each may be repeated, and then syncs nothing.
type Verb uint8

const (
	// Check asks how a run stands, and is answered from memory if the run has lately been asked about.
	// If the relay's stamp is after the asker's, the record comes too, perhaps in a second answer.
	Check Verb = iota + 1
	// Read asks for a run's record.
	Read
	// Look asks for the unfinished runs of a name that are related to View.Firsts, other than Run.
	Look
	// Claim stores Run with view 0, and then does as Look does, in one transaction.
	Claim
	// Store stores View, unless the relay has a later one.
	Store
	// Prepare stores View, and promises Ballot for its successor.
	Prepare
	// Accept stores View, and accepts Successor in Ballot.
	Accept
	// Fence has the relay refuse the run's claims, stores, promises and acceptances for ever.
	// Only a relay that has no record of the run stores View, which must not be one that was merely accepted.
	Fence
	// Close says that the run's own hosts have ended it.
	Close
	// End says that a founder has.
	End
)

// Valid implements wire.Limited.
func (v Verb) Valid() bool { return v >= Check && v <= End }

// standing returns the one that Fence, Close or End asks for.
func (v Verb) standing() Standing { return Fenced + Standing(v-Fence) }

// Ticket is what an answer repeats of its question.
type Ticket struct {
	Name          uint64 // the hash of the job's
	Run           RunID
	Verb          Verb
	Asker, Number uint64 // whatever the host likes
}

// Question is what a host asks of a site's relays. Each answers for itself.
type Question struct {
	Ticket
	Relays []uint8 `most:"256"` // only these are asked; all if there are none

	Elastic   bool
	View      View `wire:"message"`
	Ballot    Ballot
	Successor View      `wire:"message"`
	Gone      []Process `most:"64"` // with any verb from Claim to Fence
	Stamp     Stamp     // the asker's, for Check
	After     RunID     // for Look and Claim: only runs whose ids are higher
	Uncounted bool      // for Check: the asker is not the run's delegate at this site. See Answer.Checks
	Wills     WillRange // for Read: those that it wants from the archive
	Note      Note      // for Check: what the relay is to add to its own

	// Client.Frame sets these.
	Warrants    Warrants
	Certificate []byte
}

// record returns what the question says of its run.
func (q *Question) record() Record {
	return Record{Run: q.Run, Name: q.Name, Elastic: q.Elastic, View: q.View}
}

// IsFor reports whether a relay is asked.
func (q *Question) IsFor(relay uint8) bool {
	return len(q.Relays) == 0 || slices.Contains(q.Relays, relay)
}

// Refusal is why a relay has not done as it was asked.
type Refusal uint8

// The last two are only for claims.
const (
	Granted    Refusal = iota
	Over               // the run is fenced or finished
	Superseded         // the record has a later view, or a later promise
	Invalid            // the question makes no sense, or its record would exceed MaxRecord
	Full               // the store has reached its limit, and takes no more claims
	DiskFailed         // the disk cannot be written, and too much waits for it
)

func (r Refusal) String() string {
	return [...]string{"granted", "the run is over", "superseded", "invalid", "its store of runs is full", "its disk has failed"}[min(r, DiskFailed)]
}

// MaxRecord is the most bytes that a record may take, so that an answer fits a frame. It leaves View.State about 20 kB at 32 sites.
const MaxRecord = wire.MaxFrame - 1<<10

// Answer is one relay's.
type Answer struct {
	Ticket
	Voter    Voter // who answers
	Refusal  Refusal
	Standing Standing // of the run, after the question
	Stamp    Stamp    // of its stored view

	// Records has the run's own, if it is unfinished; but see Check, and not for a Store or an Accept that is granted.
	// For Look and Claim it has the other runs' instead, by ascending id. If More is set, ask again with the last one's id as After.
	Records []Record `most:"64"`
	More    bool

	Unfit      bool         // its disk is failing, or very slow: a panel is better without it
	Unsaved    bool         // its disk cannot be written, so a restart may undo this answer: see Acceptor
	CatchingUp bool         // it has just started, and has yet to pull from those that are in reach
	Pulled     mesh.SiteSet // the sites that this disk has ever pulled from, or a sibling had when it was copied
	Checks     uint32       // with Read: rises while the run's delegate at this site asks how it stands

	Sources []Address `most:"8"` // with Claim: relays from which this life has pulled every run
	Edition Edition   // of the relay's cluster file
	Unmet   []Address `most:"352"` // that file's relays which may know of runs from before this disk: see elders.go
	// Copied has the first few of other relays' copies of the run that this one has taken in. It has any fence that they had by then.
	Copied []uint64    `most:"8"`
	Unread bool        // see ErrUnread
	Wills  []mesh.Will `most:"256"`
	Note   Note        // if the question had one
	// Witnessed, with Fence, has those of Record.Gone that the relay has seen end, or been told of by a host, and not only by another relay.
	Witnessed []Process `most:"64"`

	Warrant      Warrant      // of Standing
	Warrants     []Warrants   `most:"64"` // of each of the records
	Certificates Certificates `most:"64"`
}

// These are the tags on Answer.Records, Answer.Sources and Answer.Copied.
const mostRecords, mostNamedSources, mostCopied = 64, 8, 8

// Record returns the record of the run that was asked about, if the answer has it.
func (a *Answer) Record() (r Record, ok bool) {
	if len(a.Records) == 0 || a.Records[0].Run != a.Run {
		return Record{}, false
	}
	return a.Records[0], true
}
