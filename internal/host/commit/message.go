package commit

import (
	"errors"

	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/wire"
)

// The first field tells the two kinds of job apart, so that neither reads the other's messages.
const (
	kindMessage = iota + 1
	kindNotice
)

const maxCounter = 1 << 62 // on steps and ballots, so that adding to them cannot wrap

var errMalformed = errors.New("malformed commit message")

// message is the only kind there is: an envelope, then a report, each a message of
// package wire. A report is written once for all who get it. With no abort to
// report, the two take about 150 bytes, and 16 more for each site.
type message struct {
	envelope
	report
}

// envelope holds what differs between recipients, or is not worth a message
// when it changes.
type envelope struct {
	settings    uint64
	incarnation uint64
	echo        uint64 // the recipient's incarnation, which proves the message was written in its lifetime
	generation  uint64
	sequence    uint64
	answer      bool  // to one who is not a neighbour; never itself answered
	admitted    bool  // the recipient, a plain host, is a member of the view
	suspect     Fault // to a host: whom the step waits for; to a delegate: which host of this site
}

// report is the sender's state. Between delegates, it speaks for the whole site.
type report struct {
	failure failure
	memory

	// Forming a view.
	ready    bool   // free, with nothing left to learn
	roster   uint64 // the hash of the site's incarnations
	proposal uint64 // the view it would install
	offers

	// Views that lost their acceptors.
	gone    mesh.SiteSet // whose delegates restarted, by position in the job
	spentAt uint64       // one more than a step that nobody at the site can decide

	// The step ledger.next.
	stepState // only a plain host says that it has expired; its delegate finds whom to blame
	stage     stage
	missed    mesh.SiteSet // the positions whose delegates it has failed to hear for a while
	voters    mesh.SiteSet // the positions whose votes it holds, once it has promised a led ballot
	acceptor  acceptor[Fault]
}

// failure says why a member has stopped.
type failure uint8

const (
	healthy failure = iota
	lost
	miscoded
	misconfigured
)

func (f failure) err() error {
	return [...]error{lost: ErrLost, miscoded: ErrCodec, misconfigured: ErrSettings}[f]
}

func (e *envelope) append(b []byte, p wire.Protocol) []byte {
	b, draft := p.Begin(b)
	b = wire.AppendU64s(append(b, kindMessage), e.settings, e.incarnation, e.echo)
	b = wire.AppendNumbers(b, e.generation, e.sequence, bit(e.answer), bit(e.admitted))
	return draft.End(appendFault(b, e.suspect))
}

func (r *report) append(b []byte) []byte {
	b, draft := wire.Newest.Begin(b)
	b = wire.AppendNumbers(b, uint64(r.failure), bit(r.hasJoined))
	b = appendLedger(appendView(b, r.view), &r.ledger)
	b = wire.AppendU64s(wire.AppendNumbers(b, bit(r.ready)), r.roster, r.proposal)
	b = wire.AppendNumbers(appendView(b, r.offered), r.leastStep)
	b = wire.AppendNumbers(b, uint64(r.gone), r.spentAt, bit(r.opened), uint64(r.stage), bit(r.voted))
	b = wire.AppendU64s(b, r.digest[0], r.digest[1])
	b = appendFault(wire.AppendNumbers(b, bit(r.expired)), r.complaint)
	b = wire.AppendNumbers(b, uint64(r.missed), uint64(r.voters), uint64(r.acceptor.promised), uint64(r.acceptor.accepted))
	return draft.End(appendFault(b, r.acceptor.value))
}

// decode parses a message. The result does not refer to b.
func decode(b []byte) (*message, error) {
	d, m := decoder{wire.NewReader(b)}, new(message)
	outside := d.Enter()
	d.Require(d.U8() == kindMessage)
	m.settings, m.incarnation, m.echo = d.U64(), d.U64(), d.U64()
	m.generation, m.sequence = d.Number(1<<64-1), d.Number(maxCounter)
	m.answer, m.admitted, m.suspect = d.flag(), d.flag(), d.fault()
	d.Leave(outside)

	outside = d.Enter()
	m.failure, m.hasJoined = failure(d.Number(uint64(misconfigured))), d.flag()
	m.view, m.ledger = d.view(), d.ledger()
	l := &m.ledger
	m.ready, m.roster, m.proposal = d.flag(), d.U64(), d.U64()
	m.offered, m.leastStep = d.view(), d.Number(maxCounter)
	m.gone, m.spentAt = d.positions(), d.Number(maxCounter)
	m.opened, m.stage, m.voted = d.flag(), stage(d.Number(uint64(finished))), d.flag()
	m.digest = Digest{d.U64(), d.U64()}
	m.expired, m.complaint, m.missed, m.voters = d.flag(), d.fault(), d.positions(), d.positions()
	m.acceptor = acceptor[Fault]{ballot(d.Number(maxCounter)), ballot(d.Number(maxCounter)), d.fault()}
	d.Leave(outside)

	a := &m.acceptor
	d.Require(a.accepted <= a.promised && (a.accepted > fast || !a.value.exists()))
	if d.bad() || m.incarnation == 0 || m.view.first > l.next || !l.valid() {
		return nil, errMalformed
	}
	return m, nil
}

// fits reports whether the message speaks only of a job with these sites.
func (m *message) fits(sites mesh.SiteSet) bool {
	known := func(f Fault) bool { return !f.exists() || sites.Has(f.Site) }
	for _, r := range m.ledger.runs {
		if !known(r.fault) {
			return false
		}
	}
	return known(m.suspect) && known(m.complaint) && known(m.acceptor.value) &&
		uint64(m.gone|m.missed|m.voters)>>sites.Len() == 0 && (!m.hasJoined || len(m.view.entries) == sites.Len()) &&
		(m.offered.id == 0 || len(m.offered.entries) == sites.Len())
}

func bit(set bool) uint64 {
	if set {
		return 1
	}
	return 0
}

func appendView(b []byte, v view) []byte {
	b = wire.AppendNumbers(wire.AppendU64s(b, v.id), v.first, uint64(len(v.entries)))
	for _, s := range v.entries {
		b = wire.AppendU64s(b, s.delegate, s.roster)
	}
	return b
}

func appendLedger(b []byte, l *ledger) []byte {
	b = wire.AppendNumbers(b, l.next, l.commits, l.since, l.closedAt, uint64(len(l.runs)))
	for _, run := range l.runs {
		b = appendFault(wire.AppendNumbers(b, run.from), run.fault)
	}
	return b
}

func appendFault(b []byte, f Fault) []byte {
	b = append(b, byte(f.Cause))
	if !f.exists() {
		return b
	}
	return append(wire.AppendNumbers(b, uint64(f.Site), uint64(len(f.Detail))), f.Detail...)
}

// decoder adds this package's fields to those that a wire.Reader knows.
type decoder struct{ wire.Reader }

func (d *decoder) bad() bool  { return d.Err() != nil }
func (d *decoder) flag() bool { return d.Number(1) == 1 }

func (d *decoder) positions() mesh.SiteSet { return mesh.SiteSet(d.Number(1<<mesh.MaxSites - 1)) }

func (d *decoder) view() view {
	v := view{id: d.U64(), first: d.Number(maxCounter)}
	v.entries = make([]entry, d.Number(mesh.MaxSites))
	for i := range v.entries {
		v.entries[i] = entry{d.U64(), d.U64()}
	}
	return v
}

func (d *decoder) ledger() ledger {
	l := ledger{next: d.Number(maxCounter), commits: d.Number(maxCounter), since: d.Number(maxCounter), closedAt: d.Number(maxCounter)}
	l.runs = make([]run, d.Number(maxRuns))
	for i := range l.runs {
		l.runs[i] = run{d.Number(maxCounter), d.fault()}
	}
	return l
}

func (d *decoder) fault() Fault {
	cause := Cause(d.Number(uint64(lastCause)))
	if cause == 0 {
		return Fault{}
	}
	site := mesh.Site(d.Number(mesh.MaxSites - 1))
	return Fault{site, cause, string(d.Bytes(int(d.Number(MaxDetail))))}
}
