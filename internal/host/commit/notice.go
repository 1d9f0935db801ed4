package commit

import (
	"math"

	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/wire"
)

// notice is the one message of an elastic job: an address, then news. It is encoded as a message is.
type notice struct {
	address
	news
}

// address holds what differs between recipients, or is not worth a notice when it changes.
type address struct {
	settings, incarnation uint64
	echo                  uint64 // the recipient's incarnation
	generation, sequence  uint64
	place                 int      // the sender's, among its site's hosts
	replaces              []uint16 // from a spare delegate: the hosts of its site that are dead
	answer                bool
	leaving               bool
	suspect               Fault // to a host: whom the job waits for; to a delegate: which host of this site
}

// news is the sender's state. Between delegates, it speaks for the whole site.
type news struct {
	failure   failure
	record    record
	standing  standing
	stepState stepState // in the record's round

	// From a delegate to its hosts only.
	team     uint64 // the id of the seat that its processes have, or would have
	replayed progress

	// Between delegates only.
	outrun   bool         // it is catching up, and needs the members to pause
	offer    Seat         // the one that it asks for, once all its hosts are there
	founding uint64       // the job that it would found
	listed   mesh.SiteSet // the sites that it would found it with
	stage    stage
	unheard  mesh.SiteSet // the members that have used up its patience
	acceptor acceptor[record]
}

func (a *address) append(b []byte, p wire.Protocol) []byte {
	b, draft := p.Begin(b)
	b = wire.AppendU64s(append(b, kindNotice), a.settings, a.incarnation, a.echo)
	b = wire.AppendNumbers(b, a.generation, a.sequence, uint64(a.place), bit(a.answer), bit(a.leaving))
	b = wire.AppendNumbers(b, uint64(len(a.replaces)))
	for _, id := range a.replaces {
		b = wire.AppendNumbers(b, uint64(id))
	}
	return draft.End(appendFault(b, a.suspect))
}

func (n *news) append(b []byte) []byte {
	b, draft := wire.Newest.Begin(b)
	b = appendRecord(wire.AppendNumbers(b, uint64(n.failure)), &n.record)
	s := &n.standing
	b = wire.AppendNumbers(wire.AppendU64s(b, s.seat, s.team), uint64(s.health), s.wants, s.holds, bit(s.ready))
	b = wire.AppendNumbers(b, bit(n.stepState.opened), bit(n.stepState.watched), bit(n.stepState.voted), bit(n.stepState.expired))
	b = appendFault(wire.AppendU64s(b, n.stepState.digest[0], n.stepState.digest[1]), n.stepState.complaint)
	b = wire.AppendNumbers(wire.AppendU64s(b, n.team, n.replayed.team), n.replayed.holds, bit(n.outrun))
	b = wire.AppendU64s(appendSeat(b, n.offer), n.founding)
	b = wire.AppendNumbers(b, uint64(n.listed), uint64(n.stage), uint64(n.unheard), uint64(n.acceptor.promised), uint64(n.acceptor.accepted))
	return draft.End(appendRecord(b, &n.acceptor.value))
}

// decodeNotice parses a notice. The result does not refer to b.
func decodeNotice(b []byte) (*notice, error) {
	d, n := decoder{wire.NewReader(b)}, new(notice)
	outside := d.Enter()
	d.Require(d.U8() == kindNotice)
	n.settings, n.incarnation, n.echo = d.U64(), d.U64(), d.U64()
	n.generation, n.sequence, n.place = d.Number(math.MaxUint64), d.Number(maxCounter), int(d.Number(mesh.MaxHosts-1))
	n.answer, n.leaving = d.flag(), d.flag()
	for range d.Number(mesh.MaxHosts) {
		n.replaces = append(n.replaces, uint16(d.Number(mesh.MaxHosts-1)))
	}
	n.suspect = d.fault()
	d.Leave(outside)

	outside = d.Enter()
	n.failure, n.record = failure(d.Number(uint64(misconfigured))), d.record()
	n.standing = standing{seat: d.U64(), progress: progress{team: d.U64()}, health: health(d.Number(uint64(resigned)))}
	n.standing.wants, n.standing.holds, n.standing.ready = d.Number(maxCounter), d.Number(maxCounter), d.flag()
	n.stepState = stepState{opened: d.flag(), watched: d.flag(), voted: d.flag(), expired: d.flag(), digest: Digest{d.U64(), d.U64()}, complaint: d.fault()}
	n.team, n.replayed, n.outrun = d.U64(), progress{d.U64(), d.Number(maxCounter)}, d.flag()
	n.offer, n.founding, n.listed = d.seat(), d.U64(), d.positions()
	n.stage, n.unheard = stage(d.Number(uint64(finished))), d.positions()
	n.acceptor = acceptor[record]{ballot(d.Number(maxCounter)), ballot(d.Number(maxCounter)), d.record()}
	d.Leave(outside)

	if d.bad() || n.incarnation == 0 || !n.possible() {
		return nil, errMalformed
	}
	return n, nil
}

// possible reports whether the acceptor can be so in the round of the record.
func (n *news) possible() bool {
	a, r := &n.acceptor, &n.record
	if a.accepted == 0 {
		return !a.value.exists()
	}
	return a.accepted <= a.promised && r.exists() && a.value.job == r.job && a.value.round == r.round+1
}

func appendRecord(b []byte, r *record) []byte {
	b = wire.AppendU64s(b, r.job)
	if !r.exists() {
		return b
	}
	b = appendLedger(wire.AppendNumbers(b, r.round, r.view, r.kept), &r.steps)
	b = wire.AppendNumbers(b, uint64(len(r.seats)))
	for _, s := range r.seats {
		b = appendSeat(b, s)
	}
	b = wire.AppendNumbers(b, uint64(len(r.exits)))
	for _, e := range r.exits {
		b = wire.AppendNumbers(wire.AppendU64s(wire.AppendNumbers(b, uint64(e.site)), e.seat), e.commits)
	}
	return b
}

func (d *decoder) record() record {
	r := record{job: d.U64()}
	if !r.exists() {
		return r
	}
	r.round, r.view, r.kept, r.steps = d.Number(maxCounter), d.Number(maxCounter), d.Number(maxCounter), d.ledger()
	d.Require(r.round != 0 && r.steps.valid())
	for i := range d.Number(mesh.MaxSites) {
		s := d.seat()
		d.Require(s.id != 0 && (i == 0 || s.Site() > r.seats[i-1].Site()))
		if d.bad() {
			return record{}
		}
		r.seats = append(r.seats, s)
	}
	for range d.Number(mesh.MaxSites) {
		r.exits = append(r.exits, exit{mesh.Site(d.Number(mesh.MaxSites - 1)), d.U64(), d.Number(maxCounter)})
	}
	return r
}

// appendSeat writes the hosts as runs of numbers, since a site's are mostly one run.
func appendSeat(b []byte, s Seat) []byte {
	b = wire.AppendU64s(b, s.id)
	if s.id == 0 {
		return b
	}
	b = wire.AppendNumbers(wire.AppendU64s(b, s.delegate), s.round, s.step, uint64(s.Weight), uint64(s.Site()), uint64(len(s.Hosts)))
	for rest := s.Hosts; len(rest) > 0; {
		run := 1
		for run < len(rest) && rest[run].ID == rest[run-1].ID+1 {
			run++
		}
		b, rest = wire.AppendNumbers(b, uint64(rest[0].ID), uint64(run)), rest[run:]
	}
	return b
}

func (d *decoder) seat() Seat {
	s := Seat{id: d.U64()}
	if s.id == 0 {
		return s
	}
	s.delegate, s.round, s.step, s.Weight = d.U64(), d.Number(maxCounter), d.Number(maxCounter), int(d.Number(math.MaxUint16))
	site, hosts := mesh.Site(d.Number(mesh.MaxSites-1)), d.Number(mesh.MaxHosts)
	d.Require(hosts != 0 && s.Weight != 0)
	for !d.bad() && uint64(len(s.Hosts)) < hosts {
		first := d.Number(mesh.MaxHosts - 1)
		run := d.Number(min(hosts-uint64(len(s.Hosts)), mesh.MaxHosts-first))
		d.Require(run != 0)
		for id := first; id < first+run; id++ {
			s.Hosts = append(s.Hosts, mesh.Host{Site: site, ID: uint16(id)})
		}
	}
	if d.bad() {
		return Seat{}
	}
	return s
}
