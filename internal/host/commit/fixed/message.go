package fixed

import (
	"slices"

	"github.com/braid-net/braid/internal/host/commit"
	"github.com/braid-net/braid/internal/host/naming"
	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/panel"
	"github.com/braid-net/braid/internal/proto/wire"
)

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
	answer      bool         // to one who is not a neighbour; never itself answered
	joined      bool         // the memory is the sender's own
	suspect     commit.Fault // to a host: whom the step waits for; to a delegate: which host of this site
	awaited     bool         `wire:"-"` // see Config.Hasten
}

// report is the sender's state. Between delegates, it speaks for the whole site.
type report struct {
	failure commit.Failure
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
	commit.StepState // only a plain host says that it has expired; its delegate finds whom to blame
	stage            commit.Stage
	missed           mesh.SiteSet // the positions whose delegates it has failed to hear for a while
	held             mesh.SiteSet // the positions whose votes it holds, once it has promised a led ballot
	acceptor         commit.Acceptor[commit.Fault]
}

// append leaves out the view's entries. Whoever needs those is sent the whole view.
func (r report) append(b []byte) []byte {
	r.view.entries = nil
	return wire.Append(b, r)
}

// decode parses a message. The result does not refer to b.
func decode(b []byte) (*message, error) {
	r := wire.NewReader(b)
	m := &message{wire.Read[envelope](&r), wire.Read[report](&r)}
	m.whole = commit.ReadView(&r, m.Stamp)
	if m.whole != nil {
		s, err := wire.DecodeStored[stored](m.whole.State)
		r.Require(err == nil)
		m.view.entries = s.view.entries
	}
	if r.Err() != nil || m.kind != commit.KindMessage || m.incarnation == 0 || m.sequence > commit.MaxCounter {
		return nil, commit.ErrMalformed
	}
	return m, nil
}

// Glance is an elastic job's Config.OtherKind.
func Glance(msg []byte) (commit.Glimpse, bool) {
	m, err := decode(msg)
	if err != nil {
		return commit.Glimpse{}, false
	}
	return commit.Glimpse{ToNeighbour: true, Begun: m.hasJoined}, true
}

// Valid implements wire.Limited.
func (r *report) Valid() bool {
	a := &r.acceptor
	return a.Accepted <= a.Promised && (a.Accepted > commit.Fast || !a.Value.Exists()) &&
		max(r.offered.first, r.leastStep, r.spentAt) <= commit.MaxCounter
}

// fits reports whether the message speaks only of a job with these sites.
func (m *message) fits(sites mesh.SiteSet) bool {
	return m.memory.fits(sites) && m.suspect.Fits(sites) && m.Complaint.Fits(sites) && m.acceptor.Value.Fits(sites) &&
		uint64(m.missed|m.held)>>sites.Len() == 0 && (m.offered.id == 0 || len(m.offered.entries) == sites.Len())
}

func (k *memory) fits(sites mesh.SiteSet) bool {
	return !slices.ContainsFunc(k.ledger.Runs, func(r commit.FaultRun) bool { return !r.Fault.Fits(sites) }) && k.refused.Fits(sites) && k.view.first <= k.ledger.Next &&
		(!k.hasJoined || k.Run != panel.RunID{}) && (k.whole == nil || (k.whole.Sites() == sites && len(k.view.entries) == sites.Len()))
}
