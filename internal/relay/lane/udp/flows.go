package udp

import (
	"cmp"
	"context"
	"net"
	"net/netip"
	"sync/atomic"
	"time"

	"github.com/braid-net/braid/internal/sys/limit"
	"github.com/braid-net/braid/internal/sys/rawio"
)

const (
	// flowRate is the bytes a second that one pair of ports should carry: 1.5 Gbit/s. Clouds cap
	// a flow at 3 to 5, and a lane that is held to such a cap must measure enough to open another.
	flowRate = 1.5e9 / 8
	// maxFlows is more than one goroutine can fill.
	maxFlows = 16
	// portPatience is how long a pair of ports may go unanswered before another is tried.
	// A broken route or a firewall's stale entry can swallow one pair and no other.
	portPatience = 2 * time.Second
)

// flowsFor returns how many source ports a lane of some capacity takes turns on.
// A slow lane keeps to one, since flows may take different routes and so be reordered.
func flowsFor(capacity float64) int { return 1 + int(min(capacity/flowRate, maxFlows-1)) }

// outbound is the socket of one flow.
type outbound struct {
	conn  *net.UDPConn
	to    *net.UDPAddr
	out   *batchWriter
	used  time.Duration
	asked atomic.Int64 // when the first packet went that has had no answer since, on the sender's clock; else 0
}

// send writes a batch on the next of the first so many flows. What cannot be written is lost, like any other packet.
func (l *Lane) send(ctx context.Context, now time.Duration, flows int, batch []byte, size int) {
	for i := flows; i < maxFlows; i++ { // left from a faster spell, or a turn at many ports
		if f := l.flows[i]; f != nil && now-f.used > portPatience {
			f.retire()
			l.flows[i] = nil
		}
	}
	l.turn = (l.turn + 1) % flows
	if l.from != nil {
		l.turn = 0 // the far firewall has let in one pair of ports
	}
	f, to := l.flows[l.turn], l.to.Load()
	if f != nil && (f.to != to || (l.from == nil && f.unanswered(now) > portPatience)) {
		f.retire()
		f = nil
	}
	if f == nil && to != nil {
		f = l.open(ctx, to)
		if l.turn == 0 {
			l.first.Store(f)
		}
	}
	l.flows[l.turn] = f
	f = cmp.Or(f, l.flows[0]) // out of descriptors or ports, so one that is open must do
	if f != nil {
		f.used = now
		f.asked.CompareAndSwap(0, int64(now))
		f.out.write(batch, size)
	}
}

// retire has the flow closed after a while: its packets may only be stuck in a queue.
func (f *outbound) retire() { _ = f.conn.SetReadDeadline(time.Now().Add(packetLife)) }

func (f *outbound) unanswered(now time.Duration) time.Duration {
	return now - cmp.Or(time.Duration(f.asked.Load()), now)
}

// open returns a new flow, or nil. It is closed when ctx ends, or its read deadline passes.
func (l *Lane) open(ctx context.Context, to *net.UDPAddr) *outbound {
	dialer := dialerFrom(l.source)
	if l.from != nil {
		dialer = net.Dialer{LocalAddr: l.from, Control: sharePort}
	}
	conn, err := dialer.Dial("udp", to.String())
	if err != nil {
		limit.Note(limit.Behind(err))
		return nil
	}
	f := &outbound{conn: conn.(*net.UDPConn), to: to}
	socket, err := rawio.New(f.conn)
	if err != nil {
		conn.Close()
		return nil
	}
	tune(f.conn, false)
	f.out = newBatchWriter(socket, offloads(f.conn))
	l.readers.Go(func() {
		defer conn.Close()
		defer context.AfterFunc(ctx, func() { conn.Close() })()
		l.readAcks(f, socket)
	})
	return f
}

// dialerFrom leaves the source to the kernel if it is the zero value.
func dialerFrom(source netip.Addr) (dialer net.Dialer) {
	if source.IsValid() {
		dialer.LocalAddr = net.UDPAddrFromAddrPort(netip.AddrPortFrom(source, 0))
	}
	return dialer
}
