package udp

import (
	"cmp"
	"context"
	"net"
	"net/netip"
	"time"

	"github.com/braid-net/braid/internal/sys/limit"
	"github.com/braid-net/braid/internal/sys/rawio"
)

// outbound is the socket of one port.
type outbound struct {
	conn *net.UDPConn
	to   *net.UDPAddr
	out  *batchWriter
	port int
	life uint8 // the port's, when it was opened
}

// send writes a batch from the port that the sender chose. What cannot be written is lost, like any other packet.
func (l *Lane) send(ctx context.Context, from choice, batch []byte, size int) {
	to := l.to.Load()
	for i, f := range l.flows {
		if f != nil && (f.to != to || (l.from == nil && f.life != from.lives[i])) {
			f.retire()
			l.flows[i] = nil
		}
	}
	f := l.flows[from.port]
	if f == nil && to != nil {
		f = l.open(ctx, to, from)
		l.flows[from.port] = f
	}
	if from.port == from.home && f != l.home.Load() {
		l.home.Store(f)
	}
	f = cmp.Or(f, l.flows[from.home]) // out of descriptors or ports, so one that is open must do
	if f != nil {
		f.out.write(batch, size)
	}
}

// retire has the flow closed after a while: its packets may only be stuck in a queue.
func (f *outbound) retire() { _ = f.conn.SetReadDeadline(time.Now().Add(packetLife)) }

// open returns a new flow, or nil. It is closed when ctx ends, or its read deadline passes.
func (l *Lane) open(ctx context.Context, to *net.UDPAddr, from choice) *outbound {
	dialer := dialerFrom(l.source)
	if l.from != nil {
		dialer = net.Dialer{LocalAddr: l.from, Control: sharePort}
	}
	conn, err := dialer.Dial("udp", to.String())
	if err != nil {
		limit.Note(limit.Behind(err))
		return nil
	}
	f := &outbound{conn: conn.(*net.UDPConn), to: to, port: from.port, life: from.lives[from.port]}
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
