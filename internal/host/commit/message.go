package commit

import (
	"errors"
	"slices"

	"github.com/braid-net/braid/internal/host/naming"
	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/panel"
	"github.com/braid-net/braid/internal/proto/wire"
)

// The first field tells the two kinds of job apart, so that neither reads the other's messages.
const (
	kindMessage = iota + 1
	kindNotice
	kindRecital
	kindBrief
)

const maxCounter = 1 << 62 // on steps and ballots, so that adding to them cannot wrap

var errMalformed = errors.New("malformed commit message")

// message is all that a fixed job decides by: an envelope, then a report, each a message of
// package wire, and then perhaps a whole view. A report is written once for all who get it. With no abort to
// report, the two take about 200 bytes.
type message struct {
	envelope
	report
}

// envelope holds what differs between recipients, or is not worth a message
// when it changes.
type envelope struct {
	kind        uint8
	settings    uint64
	incarnation uint64
	echo        uint64 // the recipient's incarnation, which proves the message was written in its lifetime
	generation  uint64
	sequence    uint64
	answer      bool  // to one who is not a neighbour; never itself answered
	joined      bool  // the memory is the sender's own
	suspect     Fault // to a host: whom the step waits for; to a delegate: which host of this site
}

// report is the sender's state. Between delegates, it speaks for the whole site.
type report struct {
	failure failure
	closed  bool // see closing.go
	memory

	// Forming a view.
	ready    bool   // free, with nothing left to learn
	roster   uint64 // the hash of the site's incarnations
	process  uint32 // the delegate's
	proposal uint64 // the view that it has noted, and between delegates that all the site has
	word     naming.Word
	offers

	spentAt uint64 // one more than a step that nobody at the site can settle

	// The step ledger.next.
	stepState // only a plain host says that it has expired; its delegate finds whom to blame
	stage     stage
	missed    mesh.SiteSet // the positions whose delegates it has failed to hear for a while
	held      mesh.SiteSet // the positions whose votes it holds, once it has promised a led ballot
	acceptor  acceptor[Fault]

	postscript postscript `since:"3"`
}

// failure says why a member has stopped.
type failure uint8

const (
	healthy failure = iota
	lost
	miscoded
	misconfigured
	mixed
	replaced // unlike the others, it stops only the one member
	second
)

// Valid implements wire.Limited.
func (f failure) Valid() bool { return f <= second }

// ofSettings reports whether it is that hosts were given different ones.
func (f failure) ofSettings() bool { return f == miscoded || f == misconfigured || f == mixed }

// difference returns how two settings differ, which have the codec in their last byte.
func difference(a, b uint64) failure {
	if uint8(a) != uint8(b) {
		return miscoded
	}
	return misconfigured
}

func (f failure) err() error {
	return [...]error{lost: ErrLost, miscoded: ErrCodec, misconfigured: ErrSettings, mixed: ErrKind, replaced: ErrReplaced, second: ErrSecond}[f]
}

// append leaves out the view's entries. Whoever needs those is sent the whole view.
func (r report) append(b []byte) []byte {
	r.view.entries = nil
	return wire.Append(b, wire.Newest, r)
}

// decode parses a message. The result does not refer to b.
func decode(b []byte) (*message, error) {
	r := wire.NewReader(b)
	m := &message{wire.Read[envelope](&r), wire.Read[report](&r)}
	m.whole, m.secret, m.revision = readView(&r, m.stamp), m.postscript.secret, m.postscript.revision
	if m.whole != nil {
		s, err := wire.Decode[stored](m.whole.State)
		r.Require(err == nil)
		m.view.entries = s.view.entries
	}
	if r.Err() != nil || m.kind != kindMessage || m.incarnation == 0 || m.sequence > maxCounter {
		return nil, errMalformed
	}
	return m, nil
}

// Valid implements wire.Limited.
func (r *report) Valid() bool {
	a := &r.acceptor
	return a.accepted <= a.promised && (a.accepted > fast || !a.value.exists()) &&
		max(r.offered.first, r.leastStep, r.spentAt) <= maxCounter
}

// fits reports whether the message speaks only of a job with these sites.
func (m *message) fits(sites mesh.SiteSet) bool {
	return m.memory.fits(sites) && m.suspect.fits(sites) && m.complaint.fits(sites) && m.acceptor.value.fits(sites) &&
		uint64(m.missed|m.held)>>sites.Len() == 0 && (m.offered.id == 0 || len(m.offered.entries) == sites.Len())
}

func (k *memory) fits(sites mesh.SiteSet) bool {
	return !slices.ContainsFunc(k.ledger.runs, func(r run) bool { return !r.fault.fits(sites) }) && k.refused.fits(sites) && k.view.first <= k.ledger.next &&
		(!k.hasJoined || k.run != panel.RunID{}) && (k.whole == nil || (k.whole.Sites() == sites && len(k.view.entries) == sites.Len()))
}

func (f Fault) fits(sites mesh.SiteSet) bool { return !f.exists() || sites.Has(f.Site) }
