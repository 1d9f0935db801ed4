// Package tcp is the lane that leaves loss and rate to the kernel: a pool of
// TLS connections, with BBR where the kernel has it.
//
// One connection carries control frames and pings, so that they do not wait
// behind chunks. The receiver answers every frame with an empty one, from which the
// sender learns what has arrived. A ping is an empty frame.
package tcp

import (
	"context"
	"net"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/braid-net/braid/internal/proto/drive"
	"github.com/braid-net/braid/internal/proto/fifo"
	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/wire"
	"github.com/braid-net/braid/internal/relay/lane"
	"github.com/braid-net/braid/internal/sys/rawio"
	"github.com/braid-net/braid/internal/sys/secure"
)

const (
	// Several connections ride out each other's losses, and add up their windows.
	dataConns  = 8
	reportTime = 50 * time.Millisecond
	pingTime   = 200 * time.Millisecond
	// silence is how long the lane may go unanswered, beyond four round trips.
	// It must outlast TCP's retransmission timer.
	silence    = 700 * time.Millisecond
	sampleTime = 250 * time.Millisecond
	// maxUnanswered bounds the frames that one connection holds: 32 MB of chunks.
	maxUnanswered = 512
)

// Lane is the sending end.
type Lane struct {
	source  lane.Source
	dial    func(context.Context) (*secure.Conn, error)
	control drive.Signal
	data    drive.Signal

	mu        sync.Mutex // before the source's lock
	state     lane.State
	advice    lane.Advice
	heard     time.Time
	carried   bool      // a frame has been answered since sampled
	sampled   time.Time // when the last sample ended
	starved   bool      // a connection has found nothing to send since then
	busyUntil time.Time // by the operator's cap
	ahead     lane.Precedence
}

// New returns a lane that opens its connections with dial.
func New(source lane.Source, dial func(context.Context) (*secure.Conn, error)) *Lane {
	return &Lane{source: source, dial: dial, control: drive.NewSignal(), data: drive.NewSignal()}
}

// Wake implements lane.Lane.
func (l *Lane) Wake() {
	l.control.Raise()
	l.data.Raise()
}

// Run implements lane.Lane.
func (l *Lane) Run(ctx context.Context) {
	var conns sync.WaitGroup
	for i := range 1 + dataConns {
		conns.Go(func() {
			for ctx.Err() == nil {
				if conn, err := l.dial(ctx); err == nil {
					l.carry(ctx, conn, i == 0)
				}
				sleep(ctx, pingTime)
			}
		})
	}
	for ctx.Err() == nil {
		sleep(ctx, reportTime)
		l.report(time.Now())
	}
	l.source.Report(time.Now(), lane.State{})
	conns.Wait()
}

func sleep(ctx context.Context, d time.Duration) {
	if d <= 0 {
		return
	}
	select {
	case <-ctx.Done():
	case <-time.After(d):
	}
}

func (l *Lane) report(now time.Time) {
	l.mu.Lock()
	defer l.mu.Unlock()
	s := &l.state
	s.Up = now.Sub(l.heard) < silence+4*s.RTT
	if now.Sub(l.sampled) >= sampleTime {
		s.Full = l.carried && !l.starved
		l.sampled, l.carried, l.starved = now, false, false
	}
	l.advice = l.source.Report(now, *s)
	s.Sent, s.Delivered = mesh.Sent{}, 0
}

// unanswered is a frame that has been written.
type unanswered struct {
	frame *wire.Frame
	since time.Time
}

// carry sends frames on one connection until it fails.
func (l *Lane) carry(ctx context.Context, conn *secure.Conn, control bool) {
	tune(conn.Socket())
	ctx, cancel := context.WithCancel(ctx)
	context.AfterFunc(ctx, func() { conn.Close() })
	var sent fifo.Queue[unanswered]             // guarded by l.mu
	slots := make(chan struct{}, maxUnanswered) // one for each of them
	var reader sync.WaitGroup
	reader.Go(func() {
		defer cancel()
		for {
			answer, err := conn.ReadFrame()
			answer.Release()
			if err != nil || !l.freeOldest(&sent) {
				return
			}
			<-slots
		}
	})
	for {
		select {
		case slots <- struct{}{}:
		case <-ctx.Done():
		}
		f := l.next(ctx, control)
		if f == nil {
			break
		}
		// The answer could otherwise free the frame before the write has returned.
		held := f.Clone()
		l.mu.Lock()
		sent.Push(unanswered{held, time.Now()})
		if len(f.B) > 0 { // the kernel adds headers and repairs, which are not counted
			l.state.Sent[lane.PurposeOf(f)] += uint64(len(f.B))
		}
		l.mu.Unlock()
		err := conn.WriteFrames(f)
		f.Release()
		if err != nil {
			break
		}
	}
	cancel()
	reader.Wait()
	for sent.Len() > 0 {
		if f := sent.Pop().frame; len(f.B) > 0 {
			l.source.Return(time.Now(), f)
		}
	}
}

// next waits for a frame, or returns nil when ctx ends.
func (l *Lane) next(ctx context.Context, control bool) *wire.Frame {
	wake, ping := l.data, (<-chan time.Time)(nil)
	if control {
		wake, ping = l.control, time.After(pingTime)
	}
	for ctx.Err() == nil {
		now := time.Now()
		f := l.source.Next(now, control)
		sleep(ctx, l.charge(now, f, control))
		if f != nil {
			wake.Raise() // there may be more, for another connection
			return f
		}
		select {
		case <-ctx.Done():
		case <-wake:
		case <-ping:
			return wire.Alloc(0)
		}
	}
	return nil
}

// charge returns how long the operator's cap makes a frame wait. f is nil if there was none.
func (l *Lane) charge(now time.Time, f *wire.Frame, control bool) time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.starved = l.starved || (f == nil && !control)
	if f == nil || l.advice.Cap == 0 {
		return 0
	}
	takes := time.Duration(float64(len(f.B)) / l.advice.Cap * float64(time.Second))
	wait := max(l.busyUntil.Sub(now), 0)
	l.busyUntil = now.Add(wait + takes)
	if control { // it uses the link, so chunks wait for it, but it does not wait for them
		wait = l.ahead.Wait(now)
		l.ahead.Spend(now, takes)
	}
	return wait
}

// freeOldest frees the oldest frame, and reports whether there was one.
func (l *Lane) freeOldest(sent *fifo.Queue[unanswered]) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if sent.Len() == 0 {
		return false
	}
	l.heard = time.Now()
	u := sent.Pop()
	if rtt := l.heard.Sub(u.since); l.state.RTT == 0 || rtt < l.state.RTT {
		l.state.RTT = rtt
	}
	l.state.Delivered += len(u.frame.B)
	l.carried = l.carried || len(u.frame.B) > 0
	u.frame.Release()
	return true
}

// Serve is the receiving end of one connection. deliver keeps the frames.
func Serve(conn *secure.Conn, deliver func(*wire.Frame)) error {
	tune(conn.Socket())
	for answer := new(wire.Frame); ; {
		f, err := conn.ReadFrame()
		if err != nil {
			return err
		}
		if len(f.B) > 0 {
			deliver(f)
		} else {
			f.Release()
		}
		if err := conn.WriteFrames(answer); err != nil {
			return err
		}
	}
}

// tune asks for BBR, which random loss does not slow, and keeps unsent data in
// the relay's queue, where it can still take another connection. A kernel that
// refuses is slower and no less correct; braid doctor says so.
func tune(conn net.Conn) {
	rawio.Control(conn, func(fd int) {
		_ = unix.SetsockoptString(fd, unix.IPPROTO_TCP, unix.TCP_CONGESTION, "bbr")
		_ = unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, 32<<10)
	})
}
