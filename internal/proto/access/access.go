// Package access is a node's side of its LAN connections to its site's relays.
// It knows which relays are alive, which of them carry each trunk, and how much
// room they have. Endpoints, the controller and relays themselves all use it.
// It is a state machine, and not safe for concurrent use.
package access

import (
	"slices"
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/wire"
)

const (
	// Heartbeat is how often a relay speaks to a client that has been quiet.
	Heartbeat = 2 * time.Second
	// AnswerTime is how soon a relay answers a client that has spoken.
	AnswerTime = 20 * time.Millisecond
	// patience is how long a relay may leave a frame unanswered. It is far
	// above AnswerTime, so that a busy machine is not taken for a dead one.
	patience = 250 * time.Millisecond
	// A network that is full drops packets, and TCP may then rest for 200 ms and for 400 more. So for crowdedLife
	// after its own has been, a host waits for longer. Taking a relay for dead would add all that it has in flight to the queue.
	crowdedPatience = 750 * time.Millisecond
	crowdedLife     = 2 * time.Second
	// QueueTime is the work that all clients together keep queued at a lane:
	// enough to ride out their scheduling, little enough to choose paths late.
	QueueTime = 25 * time.Millisecond
	// Crawl is the bytes a second below which one chunk takes a link seconds.
	Crawl = wire.ChunkSize / 2
	// maxQueue is less than that on a lane of over 2.7 Gbit/s. It is half of what a relay
	// holds for a lane, because a compressed chunk takes a whole buffer there.
	maxQueue = 8 << 20
)

// Port is one end of a LAN connection.
type Port interface {
	// Send queues f and keeps it, or returns false if the queue is full.
	// It never blocks and never calls back.
	Send(f *wire.Frame) bool
}

// Relay is one relay as its client sees it.
type Relay struct {
	ID       uint8
	port     Port // nil while not connected
	alive    bool
	heard    time.Time
	asked    time.Time // of the oldest frame sent since heard; zero if none
	homed    time.Time // when work was first reported on this connection
	status   wire.Status
	accounts []account // by next site

	progress Progress // at the last sample

	accuses []uint8
	sick    bool
	hosts   mesh.HostSet // those attached to it, which only a sibling is told

	// A host's circle.
	spared      bool // no connection is wanted
	presumed    bool // it is not attached, and the lead's word is taken that its lanes work
	neededAt    time.Time
	wantedSince time.Time
}

// Alive reports whether the relay is answering.
func (r *Relay) Alive() bool { return r.alive }

// Presumed reports whether the relay is outside a host's circle, and the lead says that it is alive.
func (r *Relay) Presumed() bool { return r.presumed }

// Lane returns what the relay last said of its lane to a site.
func (r *Relay) Lane(to mesh.Site) wire.LaneStatus { return r.status[to] }

func (r *Relay) carries(to mesh.Site) bool {
	return r.alive && int(to) < len(r.status) && r.status[to].Up
}

// Send sends f and keeps it. It returns false if f was dropped instead.
func (r *Relay) Send(now time.Time, f *wire.Frame) bool {
	chunk, class, size := f.Class() != wire.Control && !f.Arrived(), f.Class(), f.Size()
	var to mesh.Site
	if chunk {
		to = f.Site(f.Hop() + 1)
	}
	if r.port == nil || !r.port.Send(f) {
		f.Release()
		return false
	}
	if chunk {
		r.spend(now, to, class, size)
	}
	if r.asked.IsZero() {
		r.asked = now
	}
	return true
}

// Set is all the relays of one site.
type Set struct {
	site        mesh.Site
	relays      []*Relay // ascending, alive or not
	self        *Relay   // nil unless this node is one of them
	widths      []int    // by far site
	salt        uint32   // see tieBreak
	picks       uint32   // changes with each Pick
	changes     uint64
	connections uint64
	// reported is those that the lead calls sick, for a host that does not hear every accuser.
	reported []uint8
	checked  time.Time

	sampledAt time.Time
	reading   time.Duration // as of then
	crowdedAt time.Time     // when its own network was last full
}

// New returns the set of the given relays, none of them connected.
func New(site mesh.Site, sites int, relays []uint8) *Set {
	s := &Set{site: site, widths: make([]int, sites)}
	s.SetRelays(relays)
	return s
}

// SetRelays changes the site's list of relays.
func (s *Set) SetRelays(ids []uint8) {
	var relays []*Relay
	for _, id := range slices.Sorted(slices.Values(ids)) {
		r := s.Relay(id)
		if r == nil {
			r = &Relay{ID: id, status: make(wire.Status, len(s.widths)), accounts: make([]account, len(s.widths))}
		}
		relays = append(relays, r)
	}
	for _, r := range s.relays {
		r.alive = r.alive && slices.Contains(ids, r.ID)
	}
	s.relays = relays
	s.weighAccusations()
	s.changes++
}

// Widen makes room for at least so many sites.
func (s *Set) Widen(sites int) {
	if sites <= len(s.widths) {
		return
	}
	s.widths = mesh.Pad(s.widths, sites)
	for _, r := range s.relays {
		r.status, r.accounts = mesh.Pad(r.status, sites), mesh.Pad(r.accounts, sites)
	}
	s.changes++
}

// Sites returns how many sites there is room for.
func (s *Set) Sites() int { return len(s.widths) }

// SetWidths takes the trunks' widths from the site's own row.
func (s *Set) SetWidths(row mesh.Row) {
	s.Widen(len(row.Links))
	for to, l := range row.Links {
		s.widths[to] = int(l.Width)
	}
}

// Relays returns every relay, ascending. The caller must not modify the list.
func (s *Set) Relays() []*Relay { return s.relays }

// Relay returns the relay with the given ID, or nil.
func (s *Set) Relay(id uint8) *Relay {
	if i, ok := slices.BinarySearchFunc(s.relays, id, func(r *Relay, id uint8) int { return int(r.ID) - int(id) }); ok {
		return s.relays[i]
	}
	return nil
}

// Changes grows whenever a relay or one of its lanes comes, goes, falls ill or recovers.
func (s *Set) Changes() uint64 { return s.changes }

// Connections counts those that have been made. A relay that restarts takes a new one.
func (s *Set) Connections() uint64 { return s.connections }

// Attach records a new connection to a relay, or with a nil port its end.
func (s *Set) Attach(id uint8, port Port) {
	if r := s.Relay(id); r != nil {
		r.port, r.asked, r.homed, r.hosts = port, time.Time{}, time.Time{}, nil
		if port != nil {
			s.connections++
		}
		r.progress = Progress{}
		clear(r.status)
		clear(r.accounts)
		s.SetAccused(r, nil)
		s.setAlive(r, false) // until it speaks
	}
}

func (s *Set) setAlive(r *Relay, alive bool) {
	if r.alive != alive {
		r.alive = alive
		s.changes++
		s.weighAccusations()
	}
}

// Heard records a valid frame from a relay, and borrows it.
func (s *Set) Heard(now time.Time, id uint8, f *wire.Frame) error {
	r := s.Relay(id)
	if r == nil || r.port == nil {
		return nil
	}
	r.heard, r.asked = now, time.Time{}
	s.setAlive(r, true)
	switch f.Kind() {
	case wire.KindAccused:
		accused, err := wire.Decode[[]uint8](f.Body())
		s.SetAccused(r, accused[:min(len(accused), mesh.MaxRelays)])
		return err
	case wire.KindHosts:
		hosts, err := wire.Decode[mesh.HostSet](f.Body())
		r.hosts = hosts
		return err
	case wire.KindStatus:
		status, err := wire.Decode[wire.Status](f.Body())
		if err != nil {
			return err
		}
		s.SetStatus(r, mesh.Pad(status, len(s.widths)))
	}
	return nil
}

// SetStatus copies a relay's status.
func (s *Set) SetStatus(r *Relay, status wire.Status) {
	s.Widen(len(status))
	for to, l := range status {
		if l.Up != r.status[to].Up || l.Ailing != r.status[to].Ailing {
			s.changes++
		}
	}
	copy(r.status, status)
}

// Tick finds relays that have fallen silent. Call it at least every 250 ms.
func (s *Set) Tick(now time.Time) {
	// If this node was itself paused, the answers are waiting to be read.
	slept := now.Sub(s.checked) > 2*patience
	s.checked = now
	for _, r := range s.relays {
		switch {
		case !r.alive:
		case slept:
			r.heard, r.asked = now, time.Time{}
		case now.Sub(r.heard) > 2*Heartbeat, r.overdue(now, s.patience()):
			s.setAlive(r, false)
		}
	}
}

// patience is longer at a sick relay, whose own questions are slow to leave. It would
// take its siblings for dead, drop their accusations, and lead the site beside them.
func (s *Set) patience() time.Duration {
	if s.self != nil && s.self.sick {
		return Heartbeat
	}
	if s.checked.Sub(s.crowdedAt) < crowdedLife {
		return crowdedPatience
	}
	return patience
}

// overdue allows for a question that is still on its way through this node's own slow network, or the queue of a relay that is full.
func (r *Relay) overdue(now time.Time, patience time.Duration) bool {
	if r.asked.IsZero() || now.Sub(r.asked) <= patience {
		return false
	}
	if port, ok := r.port.(Gauged); ok && port.Progress().In.Waiting > 0 { // this node is late in reading the answer
		return false
	}
	wait, _ := Backlog(r.port)
	for _, l := range r.status {
		wait = max(wait, l.Ends)
	}
	return now.Sub(r.asked) > patience+2*wait
}

// Nth returns the first live relay from position n of the list on, or nil.
// It returns a sick one only if there is no other.
func (s *Set) Nth(n int) *Relay { return s.next(n, (*Relay).Alive) }

// NthWith is Nth among the relays to which a host is attached.
func (s *Set) NthWith(n int, host uint16) *Relay {
	return s.next(n, func(r *Relay) bool { return r.alive && r.hosts.Has(host) })
}

func (s *Set) next(n int, fits func(*Relay) bool) (lastResort *Relay) {
	for i := range s.relays {
		r := s.relays[(n+i)%len(s.relays)]
		if !fits(r) {
			continue
		}
		if !r.sick {
			return r
		}
		if lastResort == nil {
			lastResort = r
		}
	}
	return lastResort
}
