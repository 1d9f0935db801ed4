package lane

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/braid-net/braid/internal/proto/drive"
	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/wire"
)

// fallbackTime is how long the preferred lane has to come up, or back, alone.
const fallbackTime = time.Second

// Fallback is a preferred lane, and a second that stands in while the first is down or blocked, or the advice is mesh.OverTCP. It is a Lane.
type Fallback struct {
	source            Source
	preferred, second Lane
	changed           drive.Signal // one of the flags below has
	preferredUp       atomic.Bool
	absent            atomic.Bool // the preferred lane has been down for fallbackTime
	blocked, watched  atomic.Bool // by the comparison
	secondUp, advised atomic.Bool
	queue             atomic.Int64 // the time that the preferred lane's packets last spent in one

	mu         sync.Mutex // orders the two lanes' reports; after their locks, before the source's
	advice     [2]Advice  // the last that each was given
	comparison comparison
}

// NewFallback makes both lanes, each with its own view of source.
func NewFallback(source Source, preferred, second func(Source) Lane) *Fallback {
	f := &Fallback{source: source, changed: drive.NewSignal()}
	f.preferred, f.second = preferred(gate{f, preferredLane}), second(gate{f, secondLane})
	return f
}

// Run implements Lane. The second lane runs while it is to carry, or to ping for the comparison.
func (f *Fallback) Run(ctx context.Context) {
	defer drive.Go(ctx, f.preferred.Run)()
	var overdue <-chan time.Time
	var stop func()
	for carried := false; ctx.Err() == nil; {
		if f.preferredUp.Load() {
			overdue = nil
			f.absent.Store(false)
		} else if overdue == nil {
			overdue = time.After(fallbackTime + 2*time.Duration(f.queue.Load())) // handshakes would only lengthen it
		}
		carries, watches := f.wanted(), f.watched.Load()
		if stop != nil && !carries && (carried || !watches) { // stopping makes it give back its frames
			stop()
			stop = nil
		}
		carried = carries
		if stop == nil && (carries || watches) {
			stop = drive.Go(ctx, f.second.Run)
		}
		select {
		case <-ctx.Done():
		case <-f.changed:
		case <-overdue:
			f.absent.Store(true)
		}
	}
	if stop != nil {
		stop()
	}
}

// wanted reports whether the second lane is to carry, once it is up.
func (f *Fallback) wanted() bool { return f.advised.Load() || f.blocked.Load() || f.absent.Load() }

// StandingIn reports whether the second lane speaks to the source because the preferred one does not work.
func (f *Fallback) StandingIn() bool {
	return (f.absent.Load() && !f.preferredUp.Load()) || (f.blocked.Load() && f.secondUp.Load())
}

// Wake implements Lane.
func (f *Fallback) Wake() {
	f.preferred.Wake()
	if f.wanted() {
		f.second.Wake()
	}
}

const (
	preferredLane = iota
	secondLane
)

// gate lets one of the two lanes speak to the source at a time.
type gate struct {
	*Fallback
	lane int
}

func (g gate) open() bool {
	return (g.lane == secondLane) == (g.StandingIn() || (g.advised.Load() && g.secondUp.Load()))
}

func (g gate) Next(now time.Time, controlOnly bool) *wire.Frame {
	if !g.open() {
		return nil
	}
	return g.source.Next(now, controlOnly)
}

func (g gate) Return(now time.Time, f *wire.Frame) { g.source.Return(now, f) }

func (g gate) Report(now time.Time, s State) Advice {
	g.mu.Lock()
	defer g.mu.Unlock()
	c := &g.comparison
	if g.lane == preferredLane {
		c.noteUDP(now, s, g.advice[preferredLane].Pace.Capacity)
		s.Feedback.Bypassed = c.bypassed(now)
		g.queue.Store(int64(max(s.Trip+s.Spread-s.RTT, 0)))
		g.set(&g.preferredUp, s.Up)
	} else {
		c.noteTCP(now, s, g.secondUp.Swap(s.Up) && !s.Up)
		s.Feedback.Alone = !g.preferredUp.Load()
	}
	g.set(&g.blocked, c.blocked(now))
	g.set(&g.watched, c.pingEvery(now) > 0)
	if g.open() {
		g.advice[g.lane] = g.source.Report(now, s)
		g.set(&g.advised, g.advice[g.lane].Pace.Way == mesh.OverTCP)
	}
	advice := g.advice[g.lane]
	if g.lane == secondLane && !g.wanted() {
		advice.OnlyPing = max(c.pingEvery(now), fastPing)
	}
	return advice
}

func (f *Fallback) set(flag *atomic.Bool, to bool) {
	if flag.Swap(to) != to {
		f.changed.Raise()
	}
}
