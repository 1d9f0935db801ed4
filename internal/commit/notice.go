package commit

import (
	"math"

	"github.com/braid-net/braid/internal/mesh"
)

// noticeVersion differs from any wireVersion, so that neither kind of job reads the other's messages.
const noticeVersion = 0x81

// notice is the one message of an elastic job: an address, then news. It is encoded as a message is.
type notice struct {
	address
	news
}

// address holds what differs between recipients, or is not worth a notice when it changes.
type address struct {
	settings, incarnation uint64
	echo                  uint64 // the recipient's incarnation
	yourSeat              uint64 // from a delegate to its hosts: the seat that they hold with it
	generation, sequence  uint64
	place                 int      // the sender's, among its site's hosts
	replaces              []uint16 // from a spare delegate: the hosts of its site that are dead
	answer                bool
	leaving               bool
	suspect               Fault // to a host: whom the job waits for; to a delegate: which host of this site
}

// news is the sender's state. Between delegates, it speaks for the whole site.
type news struct {
	failure  failure
	record   record
	standing standing
	share    share // in the record's round

	// Between delegates only.
	offer    Seat         // the one that it asks for, once all its hosts are there
	founding uint64       // the job that it would found
	listed   mesh.SiteSet // the sites that it would found it with
	stage    stage
	unheard  mesh.SiteSet // the members that have used up its patience
	acceptor recordAcceptor
}

func (a *address) append(b []byte) []byte {
	b = appendIDs(append(b, noticeVersion), a.settings, a.incarnation, a.echo, a.yourSeat)
	b = appendNumbers(b, a.generation, a.sequence, uint64(a.place), bit(a.answer), bit(a.leaving))
	b = appendNumbers(b, uint64(len(a.replaces)))
	for _, id := range a.replaces {
		b = appendNumbers(b, uint64(id))
	}
	return appendFault(b, a.suspect)
}

func (n *news) append(b []byte) []byte {
	b = appendRecord(appendNumbers(b, uint64(n.failure)), &n.record)
	s := &n.standing
	b = appendNumbers(appendIDs(b, s.seat), uint64(s.health), bit(s.learning), s.wants, bit(s.ready), s.applied)
	b = appendNumbers(b, bit(n.share.opened), bit(n.share.voted), bit(n.share.expired))
	b = appendFault(appendIDs(b, n.share.digest[0], n.share.digest[1]), n.share.complaint)
	b = appendIDs(appendSeat(b, n.offer), n.founding)
	b = appendNumbers(b, uint64(n.listed), uint64(n.stage), uint64(n.unheard), uint64(n.acceptor.promised), uint64(n.acceptor.accepted))
	return appendRecord(b, &n.acceptor.value)
}

// decodeNotice parses a notice. The result does not refer to b.
func decodeNotice(b []byte) (*notice, error) {
	if len(b) == 0 || b[0] != noticeVersion {
		return nil, errMalformed
	}
	d, n := decoder{rest: b[1:]}, new(notice)
	n.settings, n.incarnation, n.echo, n.yourSeat = d.id(), d.id(), d.id(), d.id()
	n.generation, n.sequence, n.place = d.number(math.MaxUint64), d.number(maxCounter), int(d.number(mesh.MaxHosts-1))
	n.answer, n.leaving = d.flag(), d.flag()
	for range d.number(mesh.MaxHosts) {
		n.replaces = append(n.replaces, uint16(d.number(mesh.MaxHosts-1)))
	}
	n.suspect = d.fault()

	n.failure, n.record = failure(d.number(uint64(misconfigured))), d.record()
	n.standing = standing{d.id(), health(d.number(uint64(resigned))), d.flag(), d.number(maxCounter), d.flag(), d.number(maxCounter)}
	n.share = share{d.flag(), d.flag(), d.flag(), Digest{d.id(), d.id()}, d.fault()}
	n.offer, n.founding, n.listed = d.seat(), d.id(), d.positions()
	n.stage, n.unheard = stage(d.number(uint64(finished))), d.positions()
	n.acceptor = recordAcceptor{ballot(d.number(maxCounter)), ballot(d.number(maxCounter)), d.record()}

	if d.bad || len(d.rest) > 0 || n.incarnation == 0 || !n.acceptor.follows(&n.record) {
		return nil, errMalformed
	}
	return n, nil
}

func appendRecord(b []byte, r *record) []byte {
	b = appendIDs(b, r.job)
	if !r.exists() {
		return b
	}
	b = appendLedger(appendNumbers(b, r.round, r.view, r.kept), &r.steps)
	b = appendNumbers(b, uint64(len(r.seats)))
	for _, s := range r.seats {
		b = appendSeat(b, s)
	}
	b = appendNumbers(b, uint64(len(r.exits)))
	for _, e := range r.exits {
		b = appendNumbers(appendIDs(appendNumbers(b, uint64(e.site)), e.seat), e.commits)
	}
	return b
}

func (d *decoder) record() record {
	r := record{job: d.id()}
	if !r.exists() {
		return r
	}
	r.round, r.view, r.kept, r.steps = d.number(maxCounter), d.number(maxCounter), d.number(maxCounter), d.ledger()
	d.bad = d.bad || r.round == 0 || !r.steps.valid()
	for i := range d.number(mesh.MaxSites) {
		s := d.seat()
		if d.bad || s.id == 0 || (i > 0 && s.Site() <= r.seats[i-1].Site()) {
			d.bad = true
			return record{}
		}
		r.seats = append(r.seats, s)
	}
	for range d.number(mesh.MaxSites) {
		r.exits = append(r.exits, exit{mesh.Site(d.number(mesh.MaxSites - 1)), d.id(), d.number(maxCounter)})
	}
	return r
}

// appendSeat writes the hosts as runs of numbers, since a site's are mostly one run.
func appendSeat(b []byte, s Seat) []byte {
	b = appendIDs(b, s.id)
	if s.id == 0 {
		return b
	}
	b = appendNumbers(appendIDs(b, s.delegate), s.round, s.step, uint64(s.Weight), uint64(s.Site()), uint64(len(s.Hosts)))
	for rest := s.Hosts; len(rest) > 0; {
		run := 1
		for run < len(rest) && rest[run].ID == rest[run-1].ID+1 {
			run++
		}
		b, rest = appendNumbers(b, uint64(rest[0].ID), uint64(run)), rest[run:]
	}
	return b
}

func (d *decoder) seat() Seat {
	s := Seat{id: d.id()}
	if s.id == 0 {
		return s
	}
	s.delegate, s.round, s.step, s.Weight = d.id(), d.number(maxCounter), d.number(maxCounter), int(d.number(math.MaxUint16))
	site, hosts := mesh.Site(d.number(mesh.MaxSites-1)), d.number(mesh.MaxHosts)
	d.bad = d.bad || hosts == 0 || s.Weight == 0
	for !d.bad && uint64(len(s.Hosts)) < hosts {
		first := d.number(mesh.MaxHosts - 1)
		run := d.number(min(hosts-uint64(len(s.Hosts)), mesh.MaxHosts-first))
		d.bad = d.bad || run == 0
		for id := first; id < first+run; id++ {
			s.Hosts = append(s.Hosts, mesh.Host{Site: site, ID: uint16(id)})
		}
	}
	if d.bad {
		return Seat{}
	}
	return s
}
