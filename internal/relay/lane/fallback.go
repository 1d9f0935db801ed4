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

// Fallback is a preferred lane, and a second that stands in while the first is down or on probation, or the advice is mesh.OverTCP. It is a Lane.
type Fallback struct {
	source            Source
	preferred, second Lane
	changed           drive.Signal // the preferred lane has come up or gone down, or wanted has changed
	preferredUp       atomic.Bool
	secondRuns        atomic.Bool
	secondUp, advised atomic.Bool
	doubted           atomic.Bool  // the preferred lane is on probation
	queue             atomic.Int64 // the time that its packets last spent in one

	mu        sync.Mutex // orders the two lanes' reports; after their locks, before the source's
	advice    [2]Advice  // the last that each was given
	probation probation
}

// NewFallback makes both lanes, each with its own view of source.
func NewFallback(source Source, preferred, second func(Source) Lane) *Fallback {
	f := &Fallback{source: source, changed: drive.NewSignal()}
	f.preferred, f.second = preferred(gate{f, preferredLane}), second(gate{f, secondLane})
	return f
}

// Run implements Lane.
func (f *Fallback) Run(ctx context.Context) {
	var wg sync.WaitGroup
	wg.Go(func() { f.preferred.Run(ctx) })
	for ctx.Err() == nil {
		var overdue <-chan time.Time
		if f.wanted() {
			overdue = time.After(0)
		} else if !f.preferredUp.Load() {
			overdue = time.After(fallbackTime + 2*time.Duration(f.queue.Load())) // handshakes would only lengthen it
		}
		select {
		case <-ctx.Done():
		case <-f.changed:
		case <-overdue:
			f.standIn(ctx)
		}
	}
	wg.Wait()
}

// wanted reports whether the second lane is to carry, though the preferred one be up.
func (f *Fallback) wanted() bool { return f.advised.Load() || f.doubted.Load() }

// standIn runs the second lane for as long as it is wanted.
func (f *Fallback) standIn(ctx context.Context) {
	ctx, cancel := context.WithCancel(ctx)
	var running sync.WaitGroup
	f.secondRuns.Store(true)
	running.Go(func() { f.second.Run(ctx) })
	for ctx.Err() == nil && (f.wanted() || !f.preferredUp.Load()) {
		select {
		case <-ctx.Done():
		case <-f.changed:
		}
	}
	cancel()
	running.Wait()
	f.secondRuns.Store(false)
}

// StandingIn reports whether the second lane speaks to the source because the preferred one does not work.
func (f *Fallback) StandingIn() bool {
	return f.secondRuns.Load() && (!f.preferredUp.Load() || (f.doubted.Load() && f.secondUp.Load()))
}

// Wake implements Lane.
func (f *Fallback) Wake() {
	f.preferred.Wake()
	if f.secondRuns.Load() {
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
	g.weigh(now, s)
	if g.lane == preferredLane && s.Up != g.preferredUp.Load() {
		g.preferredUp.Store(s.Up)
		g.changed.Raise()
	}
	if g.lane == secondLane {
		g.secondUp.Store(s.Up)
	}
	if g.open() {
		g.advice[g.lane] = g.source.Report(now, s)
		if advised := g.advice[g.lane].Pace.Way == mesh.OverTCP; advised != g.advised.Load() {
			g.advised.Store(advised)
			g.changed.Raise()
		}
	}
	return g.advice[g.lane]
}

// weigh begins and ends probations. It needs g.mu.
func (g gate) weigh(now time.Time, s State) {
	if g.lane == secondLane {
		g.probation.noteSecond(now, s, g.secondUp.Load() && !s.Up && g.preferredUp.Load())
	} else {
		g.probation.notePreferred(now, s, g.preferredUp.Load() && !s.Up)
		g.queue.Store(int64(max(s.Trip+s.Spread-s.RTT, 0)))
	}
	if doubted := now.Before(g.probation.until); doubted != g.doubted.Load() {
		g.doubted.Store(doubted)
		g.changed.Raise()
	}
}
