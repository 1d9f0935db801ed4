package lane

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/braid-net/braid/internal/wire"
)

// fallbackTime is how long the preferred lane has to come up alone.
const fallbackTime = time.Second

// Fallback is a preferred lane, and a second that stands in if the first has
// never worked, for as long as that stays so. It is a Lane.
type Fallback struct {
	source            Source
	preferred, second Lane
	worked            context.Context // ends when the preferred lane first comes up
	hasWorked         func()
	standingIn        atomic.Bool
}

// NewFallback makes both lanes, each with its own view of source.
func NewFallback(source Source, preferred func(Source) (Lane, error), second func(Source) Lane) (*Fallback, error) {
	f := &Fallback{source: source}
	f.worked, f.hasWorked = context.WithCancel(context.Background())
	f.second = second(gate{f, false})
	var err error
	f.preferred, err = preferred(gate{f, true})
	return f, err
}

// Run implements Lane.
func (f *Fallback) Run(ctx context.Context) {
	var wg sync.WaitGroup
	defer wg.Wait()
	wg.Go(func() { f.preferred.Run(ctx) })
	select {
	case <-ctx.Done():
	case <-f.worked.Done():
	case <-time.After(fallbackTime):
		ctx, cancel := context.WithCancel(ctx)
		defer context.AfterFunc(f.worked, cancel)()
		f.standingIn.Store(true)
		f.second.Run(ctx)
		f.standingIn.Store(false)
	}
}

// Wake implements Lane.
func (f *Fallback) Wake() {
	if f.preferred.Wake(); f.standingIn.Load() {
		f.second.Wake()
	}
}

// gate lets one of the two lanes speak to the source at a time.
type gate struct {
	*Fallback
	isPreferred bool
}

func (g gate) open() bool { return g.isPreferred == (g.worked.Err() != nil) }

func (g gate) Next(now time.Time, controlOnly bool) *wire.Frame {
	if !g.open() {
		return nil
	}
	return g.source.Next(now, controlOnly)
}

func (g gate) Return(now time.Time, f *wire.Frame) { g.source.Return(now, f) }

func (g gate) Report(now time.Time, s State) Advice {
	if g.isPreferred && s.Up {
		g.hasWorked()
	}
	if !g.open() {
		return Advice{}
	}
	return g.source.Report(now, s)
}
