package commit

import (
	"encoding/binary"
	"errors"

	"github.com/braid-net/braid/internal/mesh"
)

const (
	// MaxMessage bounds the bytes in a message. With no abort to report, one
	// takes about 150, and 16 more for each site.
	MaxMessage = 3600

	wireVersion = 3
	maxCounter  = 1 << 62 // on steps and ballots, so that adding to them cannot wrap
)

var errMalformed = errors.New("malformed commit message")

// message is the only kind there is: an envelope, then a report. Fields go in
// the order declared. Identifiers take eight bytes, little-endian, and other
// numbers are varints.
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
	opened    bool
	stage     stage
	voted     bool
	digest    Digest
	expired   bool         // a plain host's deadline passed; its delegate finds whom to blame
	complaint Fault        // a wish to abort
	missed    mesh.SiteSet // the positions whose delegates it has failed to hear for a while
	voters    mesh.SiteSet // the positions whose votes it holds, once it has promised a led ballot
	acceptor  acceptor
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

func (e *envelope) append(b []byte) []byte {
	b = append(b, wireVersion)
	b = appendIDs(b, e.settings, e.incarnation, e.echo)
	b = appendNumbers(b, e.generation, e.sequence, bit(e.answer), bit(e.admitted))
	return appendFault(b, e.suspect)
}

func (r *report) append(b []byte) []byte {
	b = appendNumbers(b, uint64(r.failure), bit(r.veteran))
	b = appendLedger(appendView(b, r.view), &r.ledger)
	b = appendIDs(appendNumbers(b, bit(r.ready)), r.roster, r.proposal)
	b = appendNumbers(appendView(b, r.offered), r.floor)
	b = appendNumbers(b, uint64(r.gone), r.spentAt, bit(r.opened), uint64(r.stage), bit(r.voted))
	b = appendIDs(b, r.digest[0], r.digest[1])
	b = appendFault(appendNumbers(b, bit(r.expired)), r.complaint)
	b = appendNumbers(b, uint64(r.missed), uint64(r.voters), uint64(r.acceptor.promised), uint64(r.acceptor.accepted))
	return appendFault(b, r.acceptor.value)
}

// decode parses a message. The result does not refer to b.
func decode(b []byte) (*message, error) {
	if len(b) == 0 || len(b) > MaxMessage || b[0] != wireVersion {
		return nil, errMalformed
	}
	d, m := decoder{rest: b[1:]}, new(message)
	m.settings, m.incarnation, m.echo = d.id(), d.id(), d.id()
	m.generation, m.sequence = d.number(1<<64-1), d.number(maxCounter)
	m.answer, m.admitted, m.suspect = d.flag(), d.flag(), d.fault()

	m.failure, m.veteran = failure(d.number(uint64(misconfigured))), d.flag()
	m.view, m.ledger = d.view(), d.ledger()
	l := &m.ledger
	m.ready, m.roster, m.proposal = d.flag(), d.id(), d.id()
	m.offered, m.floor = d.view(), d.number(maxCounter)
	m.gone, m.spentAt = d.positions(), d.number(maxCounter)
	m.opened, m.stage, m.voted = d.flag(), stage(d.number(uint64(finished))), d.flag()
	m.digest = Digest{d.id(), d.id()}
	m.expired, m.complaint, m.missed, m.voters = d.flag(), d.fault(), d.positions(), d.positions()
	m.acceptor = acceptor{ballot(d.number(maxCounter)), ballot(d.number(maxCounter)), d.fault()}

	if d.bad || len(d.rest) > 0 || m.incarnation == 0 || m.view.first > l.next || !l.valid() || !m.acceptor.valid() {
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
		uint64(m.gone|m.missed|m.voters)>>sites.Len() == 0 && (!m.veteran || len(m.view.seats) == sites.Len()) &&
		(m.offered.id == 0 || len(m.offered.seats) == sites.Len())
}

func bit(set bool) uint64 {
	if set {
		return 1
	}
	return 0
}

func appendIDs(b []byte, ids ...uint64) []byte {
	for _, id := range ids {
		b = binary.LittleEndian.AppendUint64(b, id)
	}
	return b
}

func appendNumbers(b []byte, numbers ...uint64) []byte {
	for _, n := range numbers {
		b = binary.AppendUvarint(b, n)
	}
	return b
}

func appendView(b []byte, v view) []byte {
	b = appendNumbers(appendIDs(b, v.id), v.first, uint64(len(v.seats)))
	for _, s := range v.seats {
		b = appendIDs(b, s.delegate, s.roster)
	}
	return b
}

func appendLedger(b []byte, l *ledger) []byte {
	b = appendNumbers(b, l.next, l.commits, l.since, l.closedAt, uint64(len(l.runs)))
	for _, run := range l.runs {
		b = appendFault(appendNumbers(b, run.from), run.fault)
	}
	return b
}

func appendFault(b []byte, f Fault) []byte {
	if b = append(b, byte(f.Cause)); !f.exists() {
		return b
	}
	return append(appendNumbers(b, uint64(f.Site), uint64(len(f.Detail))), f.Detail...)
}

// decoder reads fields in turn. One that is missing or out of range reads as
// zero and sets bad.
type decoder struct {
	rest []byte
	bad  bool
}

func (d *decoder) take(n int) []byte {
	if len(d.rest) < n {
		d.bad = true
		return make([]byte, n)
	}
	b := d.rest[:n]
	d.rest = d.rest[n:]
	return b
}

func (d *decoder) id() uint64 { return binary.LittleEndian.Uint64(d.take(8)) }
func (d *decoder) flag() bool { return d.number(1) == 1 }

func (d *decoder) positions() mesh.SiteSet { return mesh.SiteSet(d.number(1<<mesh.MaxSites - 1)) }

func (d *decoder) number(limit uint64) uint64 {
	v, n := binary.Uvarint(d.rest)
	if n <= 0 || v > limit {
		d.bad = true
		return 0
	}
	d.rest = d.rest[n:]
	return v
}

func (d *decoder) view() view {
	v := view{id: d.id(), first: d.number(maxCounter)}
	v.seats = make([]seat, d.number(mesh.MaxSites))
	for i := range v.seats {
		v.seats[i] = seat{d.id(), d.id()}
	}
	return v
}

func (d *decoder) ledger() ledger {
	l := ledger{next: d.number(maxCounter), commits: d.number(maxCounter), since: d.number(maxCounter), closedAt: d.number(maxCounter)}
	l.runs = make([]run, d.number(maxRuns))
	for i := range l.runs {
		l.runs[i] = run{d.number(maxCounter), d.fault()}
	}
	return l
}

func (d *decoder) fault() Fault {
	cause := Cause(d.number(uint64(lastCause)))
	if cause == 0 {
		return Fault{}
	}
	site := mesh.Site(d.number(mesh.MaxSites - 1))
	return Fault{site, cause, string(d.take(int(d.number(MaxDetail))))}
}
