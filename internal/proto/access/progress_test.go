package access

import (
	"slices"
	"testing"
	"time"

	"github.com/braid-net/braid/internal/proto/wire"
)

// gauged is a port that says what a test has set.
type gauged struct {
	sink
	progress Progress
	full     bool
}

func (*gauged) TakeLosses() (delivered, resent int, queued bool) { return 0, 0, false }
func (*gauged) Backlog() (time.Duration, bool)                   { return 0, false }
func (g *gauged) Progress() Progress                             { return g.progress }
func (g *gauged) Full(wire.Class) bool                           { return g.full }

// newGaugedRig returns a rig of so many relays, which have just spoken.
func newGaugedRig(t *testing.T, relays uint8) (r *rig, ports []*gauged) {
	var ids []uint8
	for id := range relays {
		ids, ports = append(ids, id), append(ports, new(gauged))
	}
	r = &rig{New(0, 2, ids), time.Unix(1e9, 0)}
	r.Tick(r.now)
	for id := range relays {
		r.Attach(id, ports[id])
		r.hear(t, id, 0)
	}
	return r, ports
}

func (r *rig) pass(span time.Duration) {
	r.now = r.now.Add(span)
	r.Tick(r.now)
}

// sample has 100 kB wait in each port, and then says how much of that passed in 20 ms.
func (r *rig) sample(ports []*gauged, way func(*gauged) *Passage, passed []uint64) Sample {
	for _, p := range ports {
		way(p).Waiting = 100e3
	}
	r.Sample(r.now)
	r.pass(20 * time.Millisecond)
	for i, p := range ports {
		way(p).Passed += passed[i]
	}
	return r.Sample(r.now)
}

func outward(p *gauged) *Passage { return &p.progress.Out }
func inward(p *gauged) *Passage  { return &p.progress.In }

func TestTwoSamplesTellAFullHostFromSlowRelays(t *testing.T) {
	const all, fifth = 100e3, 20e3
	for _, c := range []struct {
		name             string
		way              func(*gauged) *Passage
		passed           []uint64
		sending, reading time.Duration
	}{
		{"a burst that passes", outward, []uint64{all, all, all, all}, 0, 0},
		{"a short queue", outward, []uint64{all / 2, all / 2, all / 2, all / 2}, 0, 0},
		{"a full card", outward, []uint64{fifth, fifth, fifth, fifth}, 100 * time.Millisecond, 0},
		{"a full card, and one relay", outward, []uint64{fifth}, 100 * time.Millisecond, 0},
		{"one slow relay of two", outward, []uint64{fifth, all}, 0, 0},
		{"two dead relays of four", outward, []uint64{0, 0, all, all}, 0, 0},
		{"a process that is late in reading", inward, []uint64{fifth, fifth}, 0, 100 * time.Millisecond},
	} {
		r, ports := newGaugedRig(t, uint8(len(c.passed)))
		got := r.sample(ports, c.way, c.passed)
		if got.Sending.Round(time.Millisecond) != c.sending || got.Reading.Round(time.Millisecond) != c.reading {
			t.Errorf("%s: %+v", c.name, got)
		}
		if lag := r.OwnLag(0).Wait; lag != got.Reading {
			t.Errorf("%s: others are told of a lag of %v", c.name, lag)
		}
	}
}

func TestOnlyAHostsOwnTroublePutsOffTheDeathOfARelay(t *testing.T) {
	for _, c := range []struct {
		name   string
		way    func(*gauged) *Passage
		passed uint64
		within time.Duration
	}{
		{"its connections have stopped", outward, 0, patience},
		{"its card is full", outward, 20e3, crowdedPatience},
		{"it has answers to read", inward, 0, 2 * Heartbeat},
	} {
		r, ports := newGaugedRig(t, 3)
		r.sample(ports, c.way, slices.Repeat([]uint64{c.passed}, 3))
		r.fill()
		asked := r.now
		for r.Relay(0).Alive() {
			r.pass(10 * time.Millisecond)
		}
		if took := r.now.Sub(asked); (took - c.within).Abs() > 20*time.Millisecond {
			t.Errorf("when %s it took %v, and not %v", c.name, took, c.within)
		}
	}
}

func TestLateCreditIsReckonedOnlyWhileTheLaneAndThePortHaveRoom(t *testing.T) {
	const rate, span = 1e8, 100 * time.Millisecond
	for _, c := range []struct {
		name string
		lane wire.LaneStatus
		full bool
		want float64 // bytes
	}{
		{"an idle lane", wire.LaneStatus{}, false, rate * span.Seconds()},
		{"a lane of four senders", wire.LaneStatus{Senders: 4}, false, rate * span.Seconds() / 4},
		{"a lane at which a window waits", wire.LaneStatus{Queued: rate / 40}, false, 0},
		{"a relay that has been full", wire.LaneStatus{Ends: time.Millisecond}, false, 0},
		{"a full port", wire.LaneStatus{}, true, 0},
	} {
		r, ports := newGaugedRig(t, 1)
		c.lane.Up, c.lane.Rate = true, rate
		r.SetStatus(r.Relay(0), wire.Status{{}, c.lane})
		r.fill()
		ports[0].full = c.full
		var sent float64
		for range 10 {
			r.pass(span / 10)
			sent += float64(r.fill())
		}
		if sent < c.want-wire.ChunkSize || sent > c.want+wire.ChunkSize {
			t.Errorf("with no credit it sent %.0f bytes to %s, and not %.0f", sent, c.name, c.want)
		}
	}
}
