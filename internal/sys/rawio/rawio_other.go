//go:build !linux

package rawio

import (
	"net"
	"net/netip"
	"syscall"
)

// Socket is an ordinary connection on this system.
type Socket struct{ net.Conn }

// Peer is the address that a packet came from.
type Peer struct{ address netip.AddrPort }

// New wraps a TCP or UDP connection.
func New(conn syscall.Conn) (*Socket, error) { return &Socket{conn.(net.Conn)}, nil }

// ReadMessage reads one packet. from may be nil.
func (s *Socket) ReadMessage(p, _ []byte, from *Peer) (n, controlSize int, err error) {
	if from == nil {
		from = new(Peer)
	}
	n, from.address, err = s.Conn.(*net.UDPConn).ReadFromUDPAddrPort(p)
	return n, 0, err
}

// WriteMessage writes one packet. to may be nil on a connected socket.
func (s *Socket) WriteMessage(p, _ []byte, to *Peer) (int, error) {
	if to == nil {
		return s.Write(p)
	}
	return s.Conn.(*net.UDPConn).WriteToUDPAddrPort(p, to.address)
}
