package udp

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/wire"
	"github.com/braid-net/braid/internal/relay/lane"
)

// rerouted is a lane on a link whose delays can change, in virtual time.
type rerouted struct {
	sender   *Sender
	receiver *Receiver
	random   *rand.Rand
	now      time.Time

	out, back     time.Duration // one way
	loss, reorder float64
	free          time.Time // when the link's queue is empty
	data, acks    []inTransit

	lead      lead
	busy      bool
	state     lane.State
	failures  int
	delivered int
}

type inTransit struct {
	at     time.Time
	packet []byte
}

const reroutedRate = 4e6

func newRerouted() *rerouted {
	r := &rerouted{random: rand.New(rand.NewPCG(1, 1)), now: time.Unix(1e9, 0), out: 8 * time.Millisecond, back: 8 * time.Millisecond, loss: 0.005}
	keys := func(bool, uint32) []byte { return make([]byte, KeySize) }
	r.sender = NewSender(1, keys, r, r.now)
	r.receiver = NewReceiver(1, keys, func(f *wire.Frame) { r.delivered += len(f.B); f.Release() }, r.now)
	return r
}

func (r *rerouted) Next(_ time.Time, controlOnly bool) *wire.Frame {
	if controlOnly || !r.busy {
		return nil
	}
	return wire.With(wire.Header{Kind: wire.KindPacket, Class: wire.Bulk, Route: []mesh.Site{0, 1}}, make([]byte, wire.ChunkSize))
}

func (r *rerouted) Return(_ time.Time, f *wire.Frame) { f.Release() }

func (r *rerouted) Report(_ time.Time, s lane.State) lane.Advice {
	if r.state.Up && !s.Up {
		r.failures++
	}
	r.lead.busy = r.busy
	return r.lead.report(time.Duration(r.now.UnixNano()), &r.state, s)
}

func (r *rerouted) carry(way *[]inTransit, at time.Time, packet []byte) {
	if r.random.Float64() >= r.loss {
		i, _ := slices.BinarySearchFunc(*way, at.Add(1), func(p inTransit, at time.Time) int { return p.at.Compare(at) })
		*way = slices.Insert(*way, i, inTransit{at, slices.Clone(packet)})
	}
}

// run returns the share of the link's rate that was delivered.
func (r *rerouted) run(span time.Duration) float64 {
	buffer, before := make([]byte, MaxBatch), r.delivered
	for end := r.now.Add(span); r.now.Before(end); r.now = r.now.Add(500 * time.Microsecond) {
		if clock := time.Duration(r.now.UnixNano()); clock%leadPeriod == 0 && r.lead.decide(clock) {
			r.sender.Wake()
		}
		for ; len(r.data) > 0 && !r.data[0].at.After(r.now); r.data = r.data[1:] {
			_ = r.receiver.Receive(r.now, r.data[0].packet)
		}
		if ack := r.receiver.Ack(r.now, nil); len(ack) > 0 {
			r.carry(&r.acks, r.now.Add(r.back), ack)
		}
		for ; len(r.acks) > 0 && !r.acks[0].at.After(r.now); r.acks = r.acks[1:] {
			_ = r.sender.Receive(r.now, r.acks[0].packet) // one that was overtaken is rejected
		}
		for batch, size := r.sender.Poll(r.now, buffer); len(batch) > 0; batch, size = r.sender.Poll(r.now, buffer) {
			for packet := range slices.Chunk(batch, size) {
				if r.free.Before(r.now) {
					r.free = r.now
				}
				if size > 1472 || r.free.Sub(r.now) > 50*time.Millisecond {
					continue
				}
				r.free = r.free.Add(time.Duration(float64(size+ipOverhead) / reroutedRate * float64(time.Second)))
				at := r.free.Add(r.out)
				if r.random.Float64() < r.reorder {
					at = at.Add(10 * time.Millisecond)
				}
				r.carry(&r.data, at, packet)
			}
		}
	}
	return float64(r.delivered-before) / span.Seconds() / reroutedRate
}

// A route that grows longer, in either direction, is neither a dead link nor a
// queue. The lane must learn its round trip, stay up and fill it again.
func TestLaneFollowsALongerRoute(t *testing.T) {
	for _, ms := range []int{20, 30, 40, 120, 245, 400, 900} {
		for _, way := range []string{"out", "back", "both"} {
			for _, busy := range []bool{true, false} {
				t.Run(fmt.Sprintf("%dms %s busy=%v", ms, way, busy), func(t *testing.T) {
					t.Parallel()
					r := newRerouted()
					r.busy = true
					r.run(2 * time.Second)
					r.busy = busy
					r.run(time.Second)
					out, back := r.out, r.back
					switch extra := time.Duration(ms) * time.Millisecond; way {
					case "out":
						r.out += extra
					case "back":
						r.back, r.reorder = r.back+extra, 0.15
					default:
						r.out, r.back = r.out+extra/2, r.back+extra/2
					}
					r.run(2 * time.Second)
					r.busy = true
					r.run(4*time.Second + 10*(r.out+r.back))
					r.failures = 0
					if share := r.run(5 * time.Second); share < 0.5 || r.failures > 0 {
						t.Errorf("the lane carried %.0f%% of the link and failed %d times: %+v", 100*share, r.failures, r.state)
					}
					r.out, r.back, r.reorder = out, back, 0
					r.run(3 * time.Second)
					if share := r.run(2 * time.Second); share < 0.5 {
						t.Errorf("on its old route again, the lane carried %.0f%% of the link: %+v", 100*share, r.state)
					}
				})
			}
		}
	}
}
