package commit

import (
	"errors"
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
)

// The first field tells the two kinds of job apart, so that neither reads the other's messages.
const (
	KindMessage = iota + 1
	KindNotice
	kindRecital
	KindBrief
)

const MaxCounter = 1 << 62 // on steps and ballots, so that adding to them cannot wrap

var ErrMalformed = errors.New("malformed commit message")

// Origin is what is known of the process that a host's messages come from, in both kinds of job.
type Origin struct {
	Incarnation          uint64 // zero if unknown
	generation, sequence uint64
	Sent                 time.Time // zero when a message is owed to it
}

// Advance takes in the stamps of a message, and reports whether it is the newest.
func (o *Origin) Advance(incarnation, generation, sequence uint64) bool {
	if generation < o.generation || (generation == o.generation && sequence <= o.sequence) {
		return false
	}
	if incarnation != o.Incarnation {
		o.Sent = time.Time{}
	}
	o.Incarnation, o.generation, o.sequence = incarnation, generation, sequence
	return true
}

// InTurn stays with each host for a few turns, since the first message to one only opens a session.
func InTurn(hosts []mesh.Host, turn int) mesh.Host { return hosts[turn/3%len(hosts)] }
