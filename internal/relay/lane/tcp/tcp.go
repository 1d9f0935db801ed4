// Package tcp is the lane that leaves loss and rate to the kernel: a pool of
// TLS connections, with BBR where the kernel has it.
//
// One connection carries control frames and pings, so that they do not wait
// behind chunks. The receiver answers every frame with an empty one, from which the
// sender learns what has arrived. A ping is an empty frame.
package tcp

import (
	"cmp"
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
	"github.com/braid-net/braid/internal/sys/limit"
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
	// A connection is closed when its oldest frame has made no headway for stuckTime and eight round trips: it has met
	// a black hole, or a damaged length has left one end waiting for more. The time doubles, up
	// to mostStuckTime, while connections deliver nothing, in case they are only slow.
	stuckTime     = 3 * time.Second
	mostStuckTime = time.Minute
	// If the first connection takes longer than slowDial to open, the others are opened one at a time.
	// Their handshakes would otherwise fill a slow link, and all run out of time together.
	slowDial = 1500 * time.Millisecond
	// So they are if it takes far longer than dialTrips round trips. Each then waits dialRest times as long as the last took.
	dialTrips, dialRest = 4, 4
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
	open      int       // connections for chunks
	carried   bool      // a frame has been answered since sampled
	sampled   time.Time // when the last sample ended
	starved   bool      // a connection has found nothing to send since then
	busyUntil time.Time // by the operator's cap
	ahead     lane.Precedence
	conns     map[*connection]bool
	crawl     crawl
	sole      *connection // see mayTake
}

// New returns a lane that opens its connections with dial.
func New(source lane.Source, dial func(context.Context) (*secure.Conn, error)) *Lane {
	return &Lane{source: source, dial: dial, control: drive.NewSignal(), data: drive.NewSignal(), conns: make(map[*connection]bool)}
}

// Wake implements lane.Lane.
func (l *Lane) Wake() {
	l.control.Raise()
	l.data.Raise()
}

// Run implements lane.Lane.
func (l *Lane) Run(ctx context.Context) {
	var conns sync.WaitGroup
	var first sync.Once
	dialFirst := func(ctx context.Context) (*secure.Conn, error) {
		began := time.Now()
		conn, err := l.dial(ctx)
		if err != nil {
			return nil, err
		}
		first.Do(func() {
			dial := l.dial
			if time.Since(began) > min(slowDial, dialTrips*leastTrip(conn)+crawlQueue) {
				dial = l.inTurn()
			}
			conns.Go(func() {
				for l.onlyPing() > 0 && ctx.Err() == nil {
					sleep(ctx, reportTime/5)
				}
				for range dataConns {
					conns.Go(func() { l.keepUp(ctx, dial, false) })
				}
			})
		})
		return conn, nil
	}
	l.report(time.Now()) // for the advice
	conns.Go(func() { l.keepUp(ctx, dialFirst, true) })
	for ctx.Err() == nil {
		sleep(ctx, reportTime)
		l.report(time.Now())
	}
	l.source.Report(time.Now(), lane.State{})
	conns.Wait()
	l.mu.Lock()
	defer l.mu.Unlock()
	l.state.Up = false // it may be run again
}

func (l *Lane) onlyPing() time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.advice.OnlyPing
}

type dialer = func(context.Context) (*secure.Conn, error)

// inTurn returns a dialer that opens one connection at a time, and no second one for chunks while the lane crawls.
func (l *Lane) inTurn() dialer {
	var turn sync.Mutex
	var rested time.Time
	return func(ctx context.Context) (*secure.Conn, error) {
		turn.Lock()
		defer turn.Unlock()
		sleep(ctx, reportTime) // until the last is counted as open
		for l.hasEnough(rested) && ctx.Err() == nil {
			sleep(ctx, pingTime)
		}
		began := time.Now()
		conn, err := l.dial(ctx)
		rested = time.Now().Add(dialRest * time.Since(began))
		return conn, err
	}
}

// keepUp runs one of the pool's connections, and another whenever that fails.
func (l *Lane) keepUp(ctx context.Context, dial dialer, control bool) {
	patience := stuckTime
	for ctx.Err() == nil {
		if conn, err := dial(ctx); err == nil {
			c := &connection{Conn: conn, control: control, patience: patience}
			l.carry(ctx, c)
			switch {
			case c.delivered:
				patience = stuckTime
			case c.stuck:
				patience = min(2*patience, mostStuckTime)
			}
		}
		sleep(ctx, pingTime)
	}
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
	patience, crossed := silence+4*s.RTT, l.read()
	bytes := l.crawl.note(now, crossed)
	if now.Sub(l.sampled) >= sampleTime {
		s.Full = l.carried && !l.starved
		l.sampled, l.carried, l.starved = now, false, false
	}
	if l.crawl.holds() { // frames are then answered too seldom to give a rate
		s.Delivered, s.Full, patience = bytes, crossed.unsent, patience+crawlSilence
	}
	s.Up = now.Sub(l.heard) < patience && (s.Up || l.open > 0)
	l.advice = l.source.Report(now, *s)
	s.Sent, s.Delivered, s.Ping = mesh.Sent{}, 0, 0
}

// unanswered is a frame that has been written.
type unanswered struct {
	frame *wire.Frame
	since time.Time
	end   uint64 // the bytes written to its connection, with its own
}

// connection is one of the pool.
type connection struct {
	*secure.Conn
	control  bool
	patience time.Duration

	// These are guarded by Lane.mu.
	sent      fifo.Queue[unanswered]
	written   uint64
	crossed   uint64 // as of the last reading
	answered  time.Time
	delivered bool // some frame that was not a ping
	stuck     bool
}

// watch returns when ctx ends, or the connection is stuck. The kernel's count of bytes that have
// crossed shows headway on a slow link, but only as far as the oldest frame's end: pings go on crossing behind it.
func (l *Lane) watch(ctx context.Context, c *connection, before uint64) {
	var crossed uint64
	for moved := time.Now(); ctx.Err() == nil; {
		began := time.Now()
		sleep(ctx, stuckTime/4)
		now, last := time.Now(), crossed
		crossed = rawio.TCPInfo(c.Socket()).Bytes_acked - before
		slept := now.Sub(began) > stuckTime/2 // this machine did, and the answers are waiting to be read
		l.mu.Lock()
		if c.sent.Len() == 0 || slept || c.answered.After(began) || c.sent.At(0).since.After(began) || (crossed > last && last < c.sent.At(0).end) {
			moved = now
		}
		stuck := now.Sub(moved) >= c.patience+8*l.state.RTT
		c.stuck = stuck
		l.mu.Unlock()
		if stuck {
			return
		}
	}
}

func (l *Lane) countOpen(c *connection, change int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.conns[c] = true
	if change < 0 {
		delete(l.conns, c)
	}
	if !c.control {
		l.open += change
	}
}

// carry sends frames on one connection until it fails.
func (l *Lane) carry(ctx context.Context, conn *connection) {
	noBBR := tune(conn.Socket())
	ctx, cancel := context.WithCancel(ctx)
	context.AfterFunc(ctx, func() {
		// What the kernel still holds will be sent another way, and must not go on loading the link.
		if socket, ok := conn.Socket().(*net.TCPConn); ok {
			_ = socket.SetLinger(0)
		}
		conn.Close()
	})
	l.countOpen(conn, 1)
	defer l.countOpen(conn, -1)
	sent, handshake := &conn.sent, rawio.TCPInfo(conn.Socket()).Bytes_acked
	slots := make(chan struct{}, maxUnanswered) // one for each of sent
	var reader sync.WaitGroup
	reader.Go(func() {
		defer cancel()
		l.watch(ctx, conn, handshake)
	})
	reader.Go(func() {
		defer cancel()
		for {
			answer, err := conn.ReadFrame()
			answer.Release()
			if err != nil || !l.freeOldest(conn) {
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
		f := l.next(ctx, conn)
		if f == nil {
			break
		}
		if noBBR && len(f.B) > wire.SmallFrame {
			limit.NoteSlowing(limit.NoBBR)
		}
		// The answer could otherwise free the frame before the write has returned.
		held := f.Clone()
		l.mu.Lock()
		conn.written += uint64(len(f.B) + secure.RecordOverhead)
		sent.Push(unanswered{held, time.Now(), conn.written})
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
func (l *Lane) next(ctx context.Context, c *connection) *wire.Frame {
	control := c.control
	wake, ping := l.data, (<-chan time.Time)(nil)
	if control {
		wake, ping = l.control, time.After(cmp.Or(l.onlyPing(), pingTime))
		if l.crawls() {
			ping = time.After(crawlPing)
		}
	}
	for ctx.Err() == nil {
		if !l.mayTake(c) {
			wake.Raise() // for the one that may
			sleep(ctx, pingTime)
			continue
		}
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
		l.ahead.Spend(now, len(f.B), l.advice.Cap)
	}
	return wait
}

// freeOldest frees the oldest frame, and reports whether there was one.
func (l *Lane) freeOldest(c *connection) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if c.sent.Len() == 0 {
		return false
	}
	l.heard = time.Now()
	u := c.sent.Pop()
	c.answered, c.delivered = l.heard, c.delivered || len(u.frame.B) > 0
	rtt := l.heard.Sub(u.since)
	l.state.RTT = min(cmp.Or(l.state.RTT, rtt), rtt)
	if len(u.frame.B) == 0 {
		l.state.Ping = max(l.state.Ping, rtt)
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
// refuses is slower and no less correct; braid doctor says so. It reports whether BBR was refused.
func tune(conn net.Conn) (refused bool) {
	rawio.Control(conn, func(fd int) {
		refused = unix.SetsockoptString(fd, unix.IPPROTO_TCP, unix.TCP_CONGESTION, "bbr") != nil
		_ = unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, 32<<10)
	})
	return refused
}
