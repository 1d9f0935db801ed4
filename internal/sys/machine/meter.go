// Package machine keeps what the kernel says of a node's machine over time: its processors, its network cards and their drops.
package machine

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/braid-net/braid/internal/proto/drive"
	"github.com/braid-net/braid/internal/proto/trace"
)

const (
	// A reading costs as much as forwarding several chunks: at ten a second, 3% of a light relay's CPU.
	busyPeriod = 250 * time.Millisecond
	idlePeriod = 2 * time.Second
)

// Meter is a trace.Meter. It sets no timer, and reads only when its node nudges it.
type Meter struct {
	born  time.Time
	wake  drive.Signal
	stop  func()
	busy  atomic.Bool // as the last nudge said
	asked time.Time   // guarded by whatever guards the calls of Nudge

	mu     sync.Mutex // a leaf
	series trace.Series
}

// Start starts a meter. What the kernel will not tell stays at zero.
func Start() *Meter {
	m := &Meter{born: time.Now(), wake: drive.NewSignal()}
	m.stop = drive.Go(context.Background(), m.run)
	return m
}

// Stop ends the readings, and waits for that.
func (m *Meter) Stop() { m.stop() }

// Nudge implements trace.Meter. Calls must not overlap.
func (m *Meter) Nudge(busy bool) {
	period := idlePeriod
	if busy || m.busy.Load() {
		period = busyPeriod
	}
	if now := time.Now(); now.Sub(m.asked) >= period {
		m.asked = now
		m.busy.Store(busy)
		m.wake.Raise()
	}
}

func (m *Meter) run(ctx context.Context) {
	k := openKernel("/proc")
	defer k.close()
	last, busy := k.read(), false
	for {
		select {
		case <-m.wake:
		case <-ctx.Done():
			return
		}
		next := k.read()
		grown := growth(last, next)
		m.mu.Lock()
		m.series.Add(time.Since(m.born), busy, grown[:])
		m.mu.Unlock()
		last, busy = next, m.busy.Load()
	}
}

// growth takes two readings, in which OtherCPU still includes OwnCPU.
func growth(last, next trace.Machine) (grown trace.Machine) {
	for i := range grown {
		grown[i] = max(next[i]-last[i], 0)
	}
	grown[trace.OtherCPU] = max(grown[trace.OtherCPU]-grown[trace.OwnCPU], 0)
	return grown
}

// Between implements trace.Meter.
func (m *Meter) Between(from, to time.Time) (sums trace.Machine) {
	m.mu.Lock()
	defer m.mu.Unlock()
	copy(sums[:], m.series.Sum(trace.Window{From: from.Sub(m.born), To: to.Sub(m.born)}))
	return sums
}
