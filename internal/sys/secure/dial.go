package secure

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/braid-net/braid/internal/sys/config"
	"github.com/braid-net/braid/internal/sys/pki"
	"github.com/braid-net/braid/internal/sys/rawio"
)

// Some paths drop large packets and send no ICMP to say so. TCP connects across
// such a black hole, and then hangs at its first full segment. The caller's limit
// on the segment size binds both directions, so it alone can get across.
const (
	// fullSegment sets no limit.
	fullSegment = 0
	// safeSegment makes IPv4 packets of 1,228 bytes, as small as a UDP lane's.
	safeSegment = 1188
	// leastSegment makes the 576 bytes that all of IPv4 must carry.
	leastSegment = 536

	// A handshake that has taken hangTime, and four times as long as connecting
	// did, may have met a black hole. It goes on, but a smaller segment is tried too.
	hangTime = 1200 * time.Millisecond
)

// segments lists the limits to try, in order.
//
// Between sites the first is already safe. That costs under 1% in headers, and
// a hole that opens later goes unnoticed. Inside a site, jumbo frames save too much CPU to give up.
func (p Purpose) segments() []int {
	if p == Pair || p == Carry || p == Offer || p == Compare {
		return []int{safeSegment, leastSegment}
	}
	return []int{fullSegment, safeSegment, leastSegment}
}

// Dialer opens TCP connections.
type Dialer interface {
	DialContext(ctx context.Context, network, addr string) (net.Conn, error)
}

// Call describes a connection to open.
type Call struct {
	From    *config.Node
	To      pki.Identity
	Addr    string
	Purpose Purpose
	Process uint64 // the one process of To that will do, as in config.Node; 0 for any
	Dialer  Dialer // nil for the usual one, which alone can limit segments
}

// ErrOtherProcess means that the relay answered, but not the process of it that the call was for.
var ErrOtherProcess = errors.New("another process answered as that relay")

// Dial connects, by whichever of its routes works (routes.go), with the largest segments that get through.
func (c Call) Dial(ctx context.Context) (*Conn, error) { return c.dial(ctx, c.Purpose.segments()) }

// Passes reports whether a handshake gets through with a limit on segments, such as Conn.Narrowed. 0 is none.
func (c Call) Passes(ctx context.Context, segment int) bool {
	conn, err := c.dial(ctx, []int{segment})
	if err == nil {
		conn.Close()
	}
	return err == nil
}

// race returns the outcome of the first attempt that ends, and starts another whenever the newest hangs.
// An older attempt that is hung up on does not count: the relay's HandshakeTime for it may run out before the newest is through.
func (c Call) race(ctx context.Context, connected link, segments []int) (conn *Conn, err error) {
	ctx, expire := context.WithCancelCause(ctx)
	cancel := func() { expire(nil) }
	defer cancel()
	limit := time.AfterFunc(HandshakeTime, func() { expire(context.DeadlineExceeded) })
	defer limit.Stop()
	var attempts sync.WaitGroup
	var first sync.Once
	var newest atomic.Int64
	for i, segment := range segments {
		newest.Store(int64(i))
		hung := make(chan struct{})
		attempts.Go(func() {
			l := connected
			if i > 0 {
				l = c.connect(ctx, connected.route, segment)
			}
			if l.err == nil {
				limit.Reset(HandshakeLimit(roundTripOf(l.raw)) - time.Since(connected.began))
			}
			opened, failure := c.attempt(ctx, l, func() { close(hung) })
			if int64(i) < newest.Load() && hungUp(failure) {
				return
			}
			if opened != nil && i > 0 {
				opened.Narrowed = segment
			}
			first.Do(func() { conn, err, opened = opened, failure, nil })
			cancel()
			if opened != nil {
				opened.Close()
			}
		})
		select {
		case <-hung:
		case <-ctx.Done():
		}
		if ctx.Err() != nil {
			break
		}
	}
	attempts.Wait()
	return conn, err
}

func hungUp(err error) bool {
	return errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) || errors.Is(err, syscall.ECONNRESET)
}

func (c Call) attempt(ctx context.Context, l link, hung func()) (*Conn, error) {
	if l.err != nil {
		return nil, l.err
	}
	hanging := time.AfterFunc(hangTime+4*time.Since(l.began), hung)
	defer hanging.Stop()
	conn := &Conn{Peer: c.To, Purpose: c.Purpose, Source: l.from, socket: newSocket(l.raw), out: records{fromClient: true}}
	conn.tls = tls.Client(conn.socket, tune(c.From.Credentials.Client(c.To)))
	err := conn.handshake(ctx, c.From.Credentials, func() error {
		err := conn.greet(c.From)
		if err == nil && c.Process != 0 && c.Process != conn.PeerProcess {
			return ErrOtherProcess
		}
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("connect to %v at %s: %w", c.To, l.to, err)
	}
	return conn, nil
}

func (c Call) dialer(from netip.Addr, segment int) Dialer {
	if c.Dialer != nil {
		return c.Dialer
	}
	dialer := &net.Dialer{Control: prepare(segment, c.Purpose == Attach, from.IsValid())}
	if from.IsValid() {
		dialer.LocalAddr = net.TCPAddrFromAddrPort(netip.AddrPortFrom(from, 0))
	}
	return dialer
}

// Listen returns a relay's listener. Its connections yield to loss, as those that attach to it do.
func Listen(addr string) (net.Listener, error) {
	return (&net.ListenConfig{Control: prepare(fullSegment, true, false)}).Listen(context.Background(), "tcp", addr)
}

// prepare returns the Control of a dialer or a listener. A limit on segments must be set before the SYN, which announces it.
func prepare(segment int, yielding, sourced bool) func(_, _ string, raw syscall.RawConn) error {
	return func(_, _ string, raw syscall.RawConn) error {
		return raw.Control(func(fd uintptr) {
			if segment != fullSegment {
				_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_MAXSEG, segment) // a kernel that refuses may not need it
			}
			if sourced { // or each connection would take a port from all others, wherever they go
				_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_IP, unix.IP_BIND_ADDRESS_NO_PORT, 1)
			}
			if yielding {
				Yield(int(fd))
			}
		})
	}
}

// Yield asks for congestion control that yields to loss. A host has a connection to every
// relay, and under BBR, which does not yield, they overflow its own queue together.
//
// It is best done before connecting: BBR turns the kernel's pacing on, and nothing turns it off again.
func Yield(fd int) {
	now, _ := unix.GetsockoptString(fd, unix.IPPROTO_TCP, unix.TCP_CONGESTION)
	if now != "bbr" {
		return
	}
	err := unix.SetsockoptString(fd, unix.IPPROTO_TCP, unix.TCP_CONGESTION, "cubic")
	if err != nil {
		_ = unix.SetsockoptString(fd, unix.IPPROTO_TCP, unix.TCP_CONGESTION, "reno") // which needs no privilege
	}
}

// segmentOf returns the most that the connection sends in one packet; 0 if unknown.
func segmentOf(conn net.Conn) int { return int(rawio.TCPInfo(conn).Snd_mss) }

// roundTripOf returns the kernel's measure; 0 if unknown.
func roundTripOf(conn net.Conn) time.Duration {
	return time.Duration(rawio.TCPInfo(conn).Rtt) * time.Microsecond
}

// RoundTrip returns the kernel's measure of the connection's; 0 if unknown.
func (c *Conn) RoundTrip() time.Duration { return roundTripOf(c.Socket()) }

// PathMTU returns the largest packet that the kernel believed to reach the peer when the connection last sent; 0 if unknown.
func (c *Conn) PathMTU() int { return int(rawio.TCPInfo(c.Socket()).Pmtu) }
