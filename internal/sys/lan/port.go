// Package lan connects the nodes of a site to its relays.
package lan

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/braid-net/braid/internal/proto/access"
	"github.com/braid-net/braid/internal/proto/drive"
	"github.com/braid-net/braid/internal/proto/fifo"
	"github.com/braid-net/braid/internal/proto/wire"
	"github.com/braid-net/braid/internal/sys/rawio"
	"github.com/braid-net/braid/internal/sys/secure"
)

const (
	// A port always has room for portReserve bytes of chunks, and for up to
	// portLimit while all the process's ports hold less than processLimit.
	// Control frames have controlLimit of their own, and go first.
	portReserve  = 256 << 10
	portLimit    = 24 << 20
	processLimit = 64 << 20
	controlLimit = 8 << 20
)

var processMemory atomic.Int64

// Port is a connection with a bounded queue of frames to write. It is an access.Port.
type Port struct {
	// Writers and EndBurst may be set before the port is used.
	Writers *Writers
	// EndBurst is called after each burst of frames: see rawio.Bursts.
	EndBurst func(behind bool)

	conn   *secure.Conn
	wake   drive.Signal
	listed bool // guarded by Writers

	writing sync.Mutex    // before mu; only the port's own writer waits for it
	batch   []*wire.Frame // that has been sealed, and not all written
	failed  error

	mu     sync.Mutex // last in the lock order, but for that of Writers
	queues [wire.Classes]fifo.Queue[queued]
	memory [2]int // of control frames, and of chunks
	closed bool
	gauge  gauge
	ahead  int // bytes: see ahead.go
}

type queued struct {
	frame *wire.Frame
	since time.Time
}

// NewPort returns a port that queues frames until Run writes them.
func NewPort(conn *secure.Conn) *Port {
	// Until its connection ends, a relay hands a host's frames to nobody else.
	tune(conn.Socket(), 2*access.Heartbeat)
	return &Port{conn: conn, wake: drive.NewSignal(), ahead: mostAhead}
}

// Send implements access.Port.
func (p *Port) Send(f *wire.Frame) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	q, limit := 0, controlLimit
	if f.Class() != wire.Control {
		q, limit = 1, portLimit
		if processMemory.Load() > processLimit {
			limit = portReserve
		}
	}
	if p.closed || p.memory[q] >= limit {
		return false
	}
	p.queues[min(f.Class(), wire.Classes-1)].Push(queued{f, time.Now()})
	p.memory[q] += weight(f)
	processMemory.Add(int64(cap(f.B)))
	p.Writers.rouse(p)
	return true
}

// weight is what a frame counts for in its port's queue. What is lent costs the process nothing, but still takes time to write.
func weight(f *wire.Frame) int { return max(cap(f.B), f.Size()) }

// take appends the next frames to write, from every class's queue, so that on a slow network none can keep another back for long.
func (p *Port) take(batch []*wire.Frame) []*wire.Frame {
	p.mu.Lock()
	defer p.mu.Unlock()
	for q := range p.queues {
		for bytes := 0; p.queues[q].Len() > 0 && (bytes < min(p.ahead, secure.MaxBatch) || p.closed); {
			f := p.queues[q].Pop().frame
			p.memory[min(q, 1)] -= weight(f)
			processMemory.Add(-int64(cap(f.B)))
			batch, bytes = append(batch, f), bytes+f.Size()
		}
	}
	return batch
}

// Run writes what is sent and passes what arrives to receive, which keeps it,
// until the connection fails or is closed.
func (p *Port) Run(receive func(*wire.Frame)) error {
	defer drive.Go(context.Background(), p.write)()
	defer p.conn.Close()
	var bursts *rawio.Bursts
	if p.EndBurst != nil {
		bursts = rawio.NewBursts(p.conn, p.EndBurst)
		defer bursts.End()
	}
	for {
		f, err := p.conn.ReadFrame()
		if err != nil {
			return err
		}
		if len(f.B) > 0 && f.Kind() == wire.KindCheckup {
			// Between checkups a connection is silent, so the far kernel would take their period for its round trip and pace
			// to that: after any loss, to 30 Mbit/s. A relay that had recovered would then never pass a padded checkup.
			rawio.Acknowledge(p.conn.Socket())
		}
		size := len(f.B)
		receive(f)
		if bursts != nil {
			bursts.Add(size)
		}
	}
}

func (p *Port) write(ctx context.Context) {
	for open := true; open; {
		p.writing.Lock()
		wrote, err := p.writeLocked(true)
		p.writing.Unlock()
		open = err == nil
		if wrote || !open {
			continue
		}
		select {
		case <-p.wake:
		case <-ctx.Done():
			open = false
		}
	}
	p.conn.Close()
	p.writing.Lock()
	defer p.writing.Unlock()
	p.mu.Lock()
	p.closed = true
	p.mu.Unlock()
	release(p.take(p.batch))
	p.batch = nil
}

// writeLocked writes the batch that has been begun, or else the next. It reports whether there was one.
func (p *Port) writeLocked(wait bool) (bool, error) {
	if len(p.batch) == 0 && p.failed == nil {
		p.batch = p.take(p.batch)
		if len(p.batch) == 0 {
			return false, nil
		}
		p.failed = p.conn.Seal(p.batch)
	}
	if p.failed != nil {
		return false, p.failed
	}
	var done bool
	done, p.failed = p.conn.Flush(wait)
	if done {
		release(p.batch)
		p.batch = p.batch[:0]
		p.measure()
	}
	return true, p.failed
}

// writeNow writes one batch, if that needs no waiting, and leaves the rest to the port's own writer.
func (p *Port) writeNow() {
	finished := false
	if p.writing.TryLock() {
		_, err := p.writeLocked(false)
		finished = err == nil && len(p.batch) == 0
		p.writing.Unlock()
	}
	if !finished || p.held() > 0 {
		p.wake.Raise()
	}
}

// held returns the weight of the frames that are queued.
func (p *Port) held() int {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.memory[0] + p.memory[1]
}

func release(frames []*wire.Frame) {
	for i, f := range frames {
		f.Release()
		frames[i] = nil
	}
}

// maxUnsent is the most that the kernel holds for a connection beyond what is in flight.
// By itself it would hold megabytes, and on a slow network credit would wait for seconds behind them.
const maxUnsent = 128 << 10

// tune makes the kernel end a connection whose writes have gone unacknowledged for failAfter.
func tune(conn net.Conn, failAfter time.Duration) {
	rawio.Control(conn, func(fd int) {
		_ = unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(failAfter.Milliseconds()))
		_ = unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, maxUnsent)
		secure.Yield(fd) // in case it came from a dialer or a listener that had not
	})
}
