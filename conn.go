package braid

import (
	"cmp"
	"context"
	"io"
	"net"
	"os"
	"sync"
	"time"

	"github.com/braid-net/braid/internal/host/stream"
)

// Errors of streams. Test for them with [errors.Is].
var (
	// ErrRefused means that nobody listens on the port that was dialled.
	ErrRefused = stream.ErrRefused
	// ErrReset means that the far end aborted the stream, closed it with bytes
	// unread or still to come, or restarted.
	ErrReset = stream.ErrReset
)

// maxCopy bounds how long one Read holds the endpoint's lock.
const maxCopy = 1 << 20

// Conn is a stream. It is a [net.Conn].
type Conn struct {
	endpoint      *Endpoint
	local, remote Addr
	writing       sync.Mutex // keeps each Write's bytes together

	// Guarded by the endpoint's lock.
	stream      *stream.Stream
	changed     broadcast
	read, write deadline
}

// deadline wakes a Conn's waiters when it passes.
type deadline struct {
	at    time.Time
	timer *time.Timer
}

func (d *deadline) passed(now time.Time) bool { return !d.at.IsZero() && !now.Before(d.at) }

func (e *Endpoint) newConn(s *stream.Stream) *Conn {
	c := &Conn{endpoint: e, stream: s, local: e.Addr(), remote: Addr{Site: e.names[s.Peer().Site], Host: int(s.Peer().ID)}}
	s.Notify = c.changed.send
	return c
}

// Dial opens a stream to an address such as "tokyo/3:9000". While there is no
// path to the host, or it is not running, Dial waits until ctx ends.
func (e *Endpoint) Dial(ctx context.Context, address string) (*Conn, error) {
	addr, err := ParseAddr(address)
	if err != nil {
		return nil, &net.OpError{Op: "dial", Net: addr.Network(), Err: err}
	}
	if addr.Port == publishPort {
		return nil, &net.OpError{Op: "dial", Net: addr.Network(), Addr: addr, Err: ErrRefused}
	}
	return e.dial(ctx, addr)
}

func (e *Endpoint) dial(ctx context.Context, addr Addr) (c *Conn, err error) {
	var failure error
	e.driver.Do(func(now time.Time) {
		if host, bad := e.resolve(addr); bad != nil {
			failure = bad
		} else {
			c = e.newConn(e.core.Streams.Dial(now, host, addr.Port))
			c.remote = addr
		}
	})
	if c != nil {
		err = e.await(ctx, &c.changed, func(time.Time) bool {
			if !c.stream.Established() {
				failure = c.stream.Err()
			}
			return c.stream.Established() || failure != nil
		})
		if err != nil {
			failure = err
			c.Abort()
		}
	}
	if failure != nil {
		return nil, &net.OpError{Op: "dial", Net: addr.Network(), Addr: addr, Err: failure}
	}
	return c, nil
}

// transfer repeats try until it reports that it is done, fails or runs out of time.
func (c *Conn) transfer(op string, d *deadline, try func(now time.Time) (done bool, err error)) error {
	var failure error
	err := c.endpoint.await(context.Background(), &c.changed, func(now time.Time) (done bool) {
		failure = os.ErrDeadlineExceeded
		if !d.passed(now) {
			done, failure = try(now)
		}
		return done || failure != nil
	})
	if err != nil {
		failure = err
	}
	if failure == nil || failure == io.EOF {
		return failure
	}
	return &net.OpError{Op: op, Net: c.local.Network(), Source: c.local, Addr: c.remote, Err: failure}
}

// Read implements [net.Conn]. It returns [io.EOF] only after every byte that the far end wrote.
// If that end has closed the stream without reading all that was written here, [ErrReset] takes its place.
func (c *Conn) Read(p []byte) (n int, err error) {
	err = c.transfer("read", &c.read, func(now time.Time) (done bool, err error) {
		n, err = c.stream.Read(now, p[:min(len(p), maxCopy)])
		return n > 0 || len(p) == 0, err
	})
	return n, err
}

// Write implements [net.Conn]. As with TCP, success means that the bytes are on
// their way, not that they have arrived.
func (c *Conn) Write(p []byte) (n int, err error) {
	c.writing.Lock()
	defer c.writing.Unlock()
	err = c.transfer("write", &c.write, func(now time.Time) (bool, error) {
		taken, err := c.stream.Write(now, p[n:])
		n += taken
		return n == len(p), err
	})
	if err != nil {
		c.endpoint.driver.Do(func(time.Time) { c.stream.Withdraw() })
	}
	return n, err
}

// CloseWrite tells the far end that nothing more will be written. Reading goes on.
func (c *Conn) CloseWrite() error {
	return c.transfer("close", new(deadline), func(now time.Time) (bool, error) {
		defer c.changed.send()
		return true, c.stream.CloseWrite(now)
	})
}

// CloseRead takes nothing more from the far end. Read gives what has arrived, and never waits again. The far end's writes
// fail, and if it has closed the stream with bytes under way, it reports them lost as it shuts down. Writing goes on.
func (c *Conn) CloseRead() { c.endpoint.driver.Do(c.stream.CloseRead) }

// Close ends both directions, and returns at once. What was written is still
// delivered, for as long as the endpoint is open.
func (c *Conn) Close() error {
	c.end(c.stream.Close)
	return nil
}

// Ended reports, after Close, whether what was written has been delivered or never will be.
func (c *Conn) Ended() (ended bool) {
	c.endpoint.driver.Do(func(time.Time) { ended = c.stream.Ended() })
	return ended || c.endpoint.ended() != nil
}

// Abort breaks the stream: the far end gets [ErrReset] in place of whatever it has yet to receive.
func (c *Conn) Abort() { c.end(c.stream.Abort) }

// Abandon is [Conn.Abort], but a far end that has closed the stream with bytes under way reports them lost as it shuts down.
func (c *Conn) Abandon() { c.end(c.stream.Abandon) }

// SetBackground makes what this end writes background traffic, or ordinary again. Background traffic
// takes a twentieth of any link or uplink that steps or other streams are waiting for, and all that they leave idle.
func (c *Conn) SetBackground(background bool) {
	c.endpoint.driver.Do(func(time.Time) { c.stream.SetBackground(background) })
}

// SetName gives what this end writes the weight that the cluster file's shares have for a stream of that name.
// All streams of one name share it. With no such rule nothing changes.
func (c *Conn) SetName(name string) {
	c.endpoint.driver.Do(func(time.Time) { c.stream.SetName(name) })
}

// Forgo keeps [Endpoint.Shutdown] from reporting this stream's bytes as lost, if the far end goes without them. Call it before Close.
func (c *Conn) Forgo() { c.endpoint.driver.Do(c.stream.Forgo) }

func (c *Conn) end(how func(now time.Time)) {
	c.endpoint.driver.Do(func(now time.Time) {
		how(now)
		c.setLocked(&c.read, time.Time{})
		c.setLocked(&c.write, time.Time{})
	})
}

// LocalAddr implements [net.Conn]. Only an accepted stream's has a port.
func (c *Conn) LocalAddr() net.Addr { return c.local }

// RemoteAddr implements [net.Conn]. Only a dialled stream's has a port.
func (c *Conn) RemoteAddr() net.Addr { return c.remote }

// SetDeadline implements [net.Conn].
func (c *Conn) SetDeadline(t time.Time) error { return c.set(t, &c.read, &c.write) }

// SetReadDeadline implements [net.Conn].
func (c *Conn) SetReadDeadline(t time.Time) error { return c.set(t, &c.read) }

// SetWriteDeadline implements [net.Conn].
func (c *Conn) SetWriteDeadline(t time.Time) error { return c.set(t, &c.write) }

func (c *Conn) set(t time.Time, deadlines ...*deadline) error {
	c.endpoint.driver.Do(func(time.Time) {
		for _, d := range deadlines {
			c.setLocked(d, t)
		}
	})
	return nil
}

func (c *Conn) setLocked(d *deadline, t time.Time) {
	if d.timer != nil {
		d.timer.Stop()
	}
	*d = (deadline{})
	if !t.IsZero() {
		wait := time.Until(t)
		d.at = time.Now().Add(wait) // on the monotonic clock, as the timer is
		d.timer = time.AfterFunc(wait, func() { c.endpoint.driver.Do(func(time.Time) { c.changed.send() }) })
	}
}

// Listener accepts the streams that are dialled to a port. It is a [net.Listener].
type Listener struct {
	endpoint *Endpoint
	addr     Addr

	// Guarded by the endpoint's lock.
	listener *stream.Listener
	changed  broadcast
}

// Listen opens one of this host's ports to every host of the cluster; 0 picks a free one.
func (e *Endpoint) Listen(port uint16) (*Listener, error) {
	l := &Listener{endpoint: e, addr: e.Addr()}
	l.addr.Port = port
	e.driver.Lock()
	defer e.driver.Unlock()
	err := e.ended()
	if err == nil {
		l.listener, err = e.core.Streams.Listen(port)
	}
	if err != nil {
		return nil, &net.OpError{Op: "listen", Net: l.addr.Network(), Addr: l.addr, Err: err}
	}
	l.addr.Port, l.listener.Notify = l.listener.Port(), l.changed.send
	return l, nil
}

// Accept implements [net.Listener]. The result is a [*Conn].
func (l *Listener) Accept() (net.Conn, error) {
	var c *Conn
	ended := l.endpoint.await(context.Background(), &l.changed, func(time.Time) bool {
		if s := l.listener.Accept(); s != nil {
			c = l.endpoint.newConn(s)
			c.local = l.addr
		}
		return c != nil || l.listener.Closed()
	})
	if c == nil {
		return nil, &net.OpError{Op: "accept", Net: l.addr.Network(), Addr: l.addr, Err: cmp.Or(ended, net.ErrClosed)}
	}
	return c, nil
}

// Close implements [net.Listener]. Streams already accepted stay open.
func (l *Listener) Close() error {
	l.endpoint.driver.Do(l.listener.Close)
	return nil
}

// Addr implements [net.Listener].
func (l *Listener) Addr() net.Addr { return l.addr }
