package sim

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/braid-net/braid/internal/host/transfer"
	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/wire"
)

// shelf is a host's storage for an object. It keeps only what became of each piece, and outlasts the host's processes.
type shelf struct {
	size   int
	stored map[int64]bool // by offset: whether the piece is right
	full   bool
	spoilt bool // at some time
	delay  time.Duration
}

func fillPiece(p []byte, offset int64) {
	for n := copy(p, binary.BigEndian.AppendUint64(nil, mix(1, uint64(offset)))); n < len(p); n *= 2 {
		copy(p[n:], p[:n])
	}
}

func (s *shelf) ReadAt(p []byte, offset int64) (int, error) {
	fillPiece(p, offset)
	if !s.stored[offset] && len(p) > 0 {
		p[len(p)/2]++
	}
	return len(p), nil
}

func (s *shelf) WriteAt(p []byte, offset int64) (int, error) {
	if s.full {
		return 0, errDiskFull
	}
	want := wire.Alloc(min(wire.ChunkSize, s.size-int(offset)))
	defer want.Release()
	fillPiece(want.B, offset)
	s.stored[offset] = bytes.Equal(p, want.B)
	return len(p), nil
}

// right returns the pieces that are, and whether that is all of them.
func (s *shelf) right() (pieces []transfer.Piece, all bool) {
	all, buffer := true, make([]byte, wire.ChunkSize)
	for at := 0; at < s.size; at += wire.ChunkSize {
		all = all && s.stored[int64(at)]
		if s.stored[int64(at)] {
			p, _ := transfer.ReadPiece(s, buffer[:min(wire.ChunkSize, s.size-at)], at)
			pieces = append(pieces, p)
		}
	}
	return pieces, all
}

// spread is one object on its way from a process to some hosts.
type spread struct {
	*world
	id        uint64
	size      int
	origin    *process
	receivers []*machine
	shelves   map[*machine]*shelf
	objects   map[*process]*transfer.Object
	wholeAt   time.Duration // when a copy last became so
}

func (w *world) offer(origin *process, size int, receivers []*machine) *spread {
	s := &spread{world: w, id: w.rand.Uint64(), size: size, origin: origin, receivers: receivers, shelves: map[*machine]*shelf{}, objects: map[*process]*transfer.Object{}}
	for _, m := range append([]*machine{origin.machine}, receivers...) {
		s.shelves[m] = &shelf{size: size, stored: map[int64]bool{}, delay: time.Millisecond}
	}
	for at := 0; at < size; at += wire.ChunkSize {
		s.shelves[origin.machine].stored[int64(at)] = true
	}
	s.objects[origin] = s.service(origin).Offer(s.id, s.shelves[origin.machine], size)
	return s
}

func (s *spread) service(p *process) *transfer.Service {
	service := p.host.core.Collectives.Transfers()
	service.Offload = func(work func(), done func(time.Time)) {
		p.after(s.between(0, s.shelves[p.machine].delay), func() {
			work()
			done(p.now())
		})
	}
	return service
}

// invite has every receiver's present process begin, unless it has, with what its shelf holds.
func (s *spread) invite() {
	var hosts []mesh.Host
	for _, m := range s.receivers {
		hosts = append(hosts, m.host())
	}
	for _, m := range s.receivers {
		p := m.process
		if _, invited := s.objects[p]; invited || !m.running() {
			continue
		}
		s.objects[p] = nil
		s.origin.after(0, func() { s.objects[s.origin].Push(m.host()) })
		p.after(s.links[s.origin.site][m.site].usual.delay, func() {
			kept, _ := s.shelves[m].right()
			o := s.service(p).Receive(p.now(), s.id, s.shelves[m], s.size, s.origin.machine.host(), hosts, kept)
			s.objects[p], o.Notify = o, func() { s.judge(p) }
			if len(kept) > 0 {
				s.origin.after(0, s.objects[s.origin].Skim)
			}
		})
	}
}

// judge demands that a copy which is called whole is exact, and that one which fails has a cause at its own host or the origin.
func (s *spread) judge(p *process) {
	o, shelf := s.objects[p], s.shelves[p.machine]
	switch err := o.Err(); {
	case err == nil:
		s.wholeAt = s.now
		if _, exact := shelf.right(); !exact || !o.Whole() {
			s.violate("%v has a wrong copy", p)
		}
	case errors.Is(err, errDiskFull), errors.Is(err, transfer.ErrChanged) && shelf.spoilt:
	case !errors.Is(err, transfer.ErrWithdrawn) || !s.withdrawn():
		s.violate("%v failed for no reason: %v", p, err)
	}
}

func (s *spread) withdrawn() bool { return s.origin.dead || s.objects[s.origin].Err() != nil }

// pending demands that every copy is whole, or has failed.
func (s *spread) pending() error {
	s.invite()
	for _, m := range s.receivers {
		if o := s.objects[m.process]; o == nil {
			return fmt.Errorf("%v has not begun", m)
		} else if !o.Whole() && o.Err() == nil {
			return fmt.Errorf("%v holds %d bytes of %d", m, o.Held(), s.size)
		}
	}
	return nil
}

func (s *spread) close() {
	s.origin.run(s.objects[s.origin].Close)
	for _, m := range s.receivers {
		if o := s.objects[m.process]; o != nil {
			m.process.run(o.Close)
		}
	}
}

// spoil changes a piece that has been hashed: at the origin, or in a whole copy.
func (s *spread) spoil(m *machine) {
	if o := s.objects[m.process]; o != nil && o.Whole() {
		s.fault("%v's copy changes", m)
		s.shelves[m].spoilt = true
		s.shelves[m].stored[int64(s.rand.IntN(s.size/wire.ChunkSize+1)*wire.ChunkSize)] = false
	}
}

func TestObjectSeeds(t *testing.T) { runSomeSeeds(t, *seedCount/15, runObject) }

// runObject sends an object to every host, under the faults of Run and with disks that are slow, full or changing.
func runObject(seed uint64, log io.Writer) (Result, error) {
	const length = 5 * time.Second
	w := newWorld(seed, randomConfig(rand.New(rand.NewPCG(seed, 7))))
	w.log = log
	w.boot(time.Millisecond)
	w.run(10 * time.Millisecond)
	origin := w.anyHost()
	receivers := slices.DeleteFunc(slices.Concat(w.hostAt...), func(m *machine) bool { return m == origin })
	s := w.offer(origin.process, w.rand.IntN(oneOf[int](w.rand, 1, 200e3, 3e6, 8e6, 8e6)), receivers)
	for range 6 {
		w.after(w.between(0, length), s.invite)
	}
	for range oneOf(w.rand, 0, 1, 3) {
		m := w.anyHost()
		w.after(w.between(0, length), oneOf(w.rand, func() { s.spoil(m) }, func() { s.shelves[m].full = true }, func() { s.shelves[m].delay = 300 * time.Millisecond }))
	}
	w.draws.randomFaults(length)
	w.draws.randomIllness(length)
	w.run(length)
	w.after(0, w.settling.healEnough)
	w.run(0)
	w.await(2*patience, s.pending)
	result := w.result()
	for _, m := range receivers {
		if o := s.objects[m.process]; o != nil && o.Whole() {
			result.Fetches, result.Bytes = result.Fetches+1, result.Bytes+s.size
		} else {
			result.Lost++
		}
	}
	s.close()
	w.await(patience, w.settling.leftover)
	return result, w.violation
}

// send returns the seconds that an object takes to reach some hosts, and the bytes on links by purpose, in copies of it.
func (s *script) send(origin *machine, size int, receivers []*machine) (took float64, copies [mesh.Purposes]float64) {
	for _, m := range receivers { // as a subscriber's stream does, this has the hosts agree their keys
		m.process.run(func() { m.process.host.core.Ping(m.process.now(), origin.host(), nil) })
	}
	s.wait(time.Second)
	began, before := s.now, s.onLinks()
	object := s.offer(origin.process, size, receivers)
	s.await(10*patience, object.pending)
	object.close()
	s.wait(time.Second)
	for purpose, bytes := range s.onLinks() {
		copies[purpose] = float64(bytes-before[purpose]) / float64(size)
	}
	return (object.wholeAt - began).Seconds(), copies
}

func (s *script) onLinks() (sent mesh.Sent) {
	for _, p := range s.live(relayRole) {
		sent.Add(p.relay.core.Stats().Link)
	}
	return sent
}

// others returns the first few hosts of every site but the origin's.
func (s *script) others(origin *machine, each int) (hosts []*machine) {
	for site, at := range s.hostAt {
		if mesh.Site(site) != origin.site {
			hosts = append(hosts, at[:each]...)
		}
	}
	return hosts
}

func TestAnObjectFillsTheOriginsLinksAndCrossesToEachSiteOnce(t *testing.T) {
	const size, sites = 40e6, 4
	for each := 1; each <= 2; each++ {
		s := begin(t, cluster(sites, 1, each))
		s.wait(2 * time.Second)
		origin := s.hostAt[0][0]
		took, copies := s.send(origin, size, s.others(origin, each))
		floor := size / ((sites - 1) * s.links[0][1].capacity)
		t.Logf("%d hosts a site: %.2f s with a floor of %.2f, and %.2f copies", each, took, floor, copies)
		s.expect(took < 1.25*floor+0.5 && copies[mesh.First] < 1.1*(sites-1), "too slow, or too many bytes")
	}
}

func TestAPausedReceiverHoldsUpNoOther(t *testing.T) {
	const size = 24e6
	s := begin(t, cluster(3, 1, 2))
	s.wait(2 * time.Second)
	origin, sleeper := s.hostAt[0][0], s.hostAt[1][0]
	usual, _ := s.send(origin, size, s.others(origin, 2))
	began, object := s.now, s.offer(origin.process, size, s.others(origin, 2))
	object.invite()
	s.wait(time.Second)
	s.pause(sleeper)
	object.receivers = object.receivers[1:]
	s.await(patience, object.pending)
	took := (object.wholeAt - began).Seconds()
	t.Logf("%.2f s, and %.2f s with one paused", usual, took)
	s.expect(took < usual+1, "the others waited")
	s.resume(sleeper)
	object.receivers = []*machine{sleeper}
	s.await(patience, object.pending)
	s.check()
}

func TestAnObjectTakesDetoursThroughSitesThatDoNotReceiveIt(t *testing.T) {
	const size, fast = 16e6, 2e6
	for _, direct := range []float64{fast / 20, fast} {
		cfg := cluster(4, 1, 1)
		usual := cfg.link
		cfg.link = func(a, b int) linkSpec {
			l := usual(a, b)
			if min(a, b) == 0 && max(a, b) < 3 {
				l.capacity = direct
			}
			return l
		}
		s := begin(t, cfg)
		s.wait(2 * time.Second)
		origin := s.hostAt[0][0]
		took, copies := s.send(origin, size, s.others(origin, 1)[:2])
		t.Logf("with direct links of %g B/s: %.2f s, and %.2f copies", direct, took, copies)
		s.expect(took < 1.25*size/(fast+2*direct)+1.5, "too slow")
	}
}
