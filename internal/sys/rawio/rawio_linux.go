// Package rawio reads and writes sockets without telling the Go scheduler.
//
// Go's sockets never block, yet each call is announced as if it might. That
// wakes the runtime's monitor thread, which hands the processor to another thread
// if the call lasts 20 µs, as one that moves 60 kB does. In a relay those
// wake-ups cost more than the copying and the cryptography together.
package rawio

import (
	"encoding/binary"
	"io"
	"net/netip"
	"os"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Control calls do with a connection's descriptor, for options that package net lacks.
// It does nothing if the connection has none, or has closed.
func Control(conn io.Closer, do func(fd int)) {
	socket, ok := conn.(syscall.Conn)
	if !ok {
		return
	}
	if raw, err := socket.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { do(int(fd)) })
	}
}

// TCPInfo returns what the kernel says of a connection or a listener; zeros if it has closed.
func TCPInfo(conn io.Closer) (info unix.TCPInfo) {
	Control(conn, func(fd int) {
		size := uint32(unsafe.Sizeof(info))
		_, _, _ = unix.RawSyscall6(unix.SYS_GETSOCKOPT, uintptr(fd), unix.IPPROTO_TCP, unix.TCP_INFO, uintptr(unsafe.Pointer(&info)), uintptr(unsafe.Pointer(&size)), 0)
	})
	return info
}

// Acknowledge has TCP send at once any acknowledgement that it is holding back.
func Acknowledge(conn io.Closer) {
	Control(conn, func(fd int) {
		on := int32(1)
		_, _, _ = unix.RawSyscall6(unix.SYS_SETSOCKOPT, uintptr(fd), unix.IPPROTO_TCP, unix.TCP_QUICKACK, uintptr(unsafe.Pointer(&on)), unsafe.Sizeof(on), 0)
	})
}

// Socket serves one reading and one writing goroutine, and allocates nothing.
type Socket struct {
	raw     syscall.RawConn
	in, out call
	pause   func() // see BeforeWaiting
	dry     bool   // the last read of a stream was short
}

// call is one recvmsg or sendmsg.
type call struct {
	header  unix.Msghdr
	vectors []unix.Iovec
	n       int
	errno   syscall.Errno
	hasty   bool // it ends with EAGAIN, and does not wait
	try     func(fd uintptr) bool
}

// Peer is the address that a packet came from, in the kernel's form.
type Peer struct {
	address unix.RawSockaddrAny
	size    uint32
}

// AddrPort returns the address.
func (p *Peer) AddrPort() netip.AddrPort {
	v4, v6 := (*unix.RawSockaddrInet4)(unsafe.Pointer(&p.address)), (*unix.RawSockaddrInet6)(unsafe.Pointer(&p.address))
	port := binary.BigEndian.Uint16(binary.NativeEndian.AppendUint16(nil, v4.Port))
	if v4.Family == unix.AF_INET {
		return netip.AddrPortFrom(netip.AddrFrom4(v4.Addr), port)
	}
	return netip.AddrPortFrom(netip.AddrFrom16(v6.Addr).Unmap(), port)
}

// New wraps a TCP or UDP connection, whose deadlines and Close still apply.
func New(conn syscall.Conn) (*Socket, error) {
	raw, err := conn.SyscallConn()
	s := &Socket{raw: raw}
	s.in.bind(unix.SYS_RECVMSG, 0)
	s.out.bind(unix.SYS_SENDMSG, unix.MSG_NOSIGNAL)
	return s, err
}

func (c *call) bind(trap, flags uintptr) {
	c.try = func(fd uintptr) bool {
		for {
			n, _, errno := unix.RawSyscall(trap, fd, uintptr(unsafe.Pointer(&c.header)), flags)
			c.n, c.errno = int(n), errno
			if errno != unix.EINTR {
				return errno != unix.EAGAIN || c.hasty
			}
		}
	}
}

func (c *call) prepare(p, control []byte, peer *Peer) {
	c.gather(p)
	c.header.Control = unsafe.SliceData(control)
	c.header.SetControllen(len(control))
	if peer != nil {
		c.header.Name, c.header.Namelen = (*byte)(unsafe.Pointer(&peer.address)), peer.size
	}
}

func (c *call) result(name string, err error) (int, error) {
	switch {
	case err != nil:
		return 0, err
	case c.errno != 0:
		return 0, os.NewSyscallError(name, c.errno)
	}
	return c.n, nil
}

// BeforeWaiting has the reader call pause, once, when it has read all that has come. pause may write, or close the connection.
func (s *Socket) BeforeWaiting(pause func()) { s.pause = pause }

func (s *Socket) read() (int, error) {
	if pause := s.pause; pause != nil {
		if !s.dry {
			s.in.hasty = true
			if err := s.raw.Read(s.in.try); err != nil || s.in.errno != unix.EAGAIN {
				return s.in.result("recvmsg", err)
			}
		}
		s.pause = nil
		pause()
	}
	s.in.hasty = false
	return s.in.result("recvmsg", s.raw.Read(s.in.try))
}

// ReadMessage reads once. control and from may be nil.
func (s *Socket) ReadMessage(p, control []byte, from *Peer) (n, controlSize int, err error) {
	if from != nil {
		from.size = unix.SizeofSockaddrAny
	}
	s.in.prepare(p, control, from)
	n, err = s.read()
	if from != nil {
		from.size = s.in.header.Namelen
	}
	return n, int(s.in.header.Controllen), err
}

// WriteMessage writes once. control may be nil, and so may to on a connected socket.
func (s *Socket) WriteMessage(p, control []byte, to *Peer) (int, error) {
	s.out.prepare(p, control, to)
	return s.out.result("sendmsg", s.raw.Write(s.out.try))
}

func (c *call) gather(parts ...[]byte) {
	const mostVectors = 1024 // IOV_MAX
	c.vectors = c.vectors[:0]
	for _, p := range parts[:min(len(parts), mostVectors)] {
		c.vectors = append(c.vectors, unix.Iovec{Base: unsafe.SliceData(p)})
		c.vectors[len(c.vectors)-1].SetLen(len(p))
	}
	c.header = unix.Msghdr{Iov: &c.vectors[0]}
	c.header.SetIovlen(len(c.vectors))
}

// ReadTwo reads once from a stream, into first, which must not be empty, and then into second.
func (s *Socket) ReadTwo(first, second []byte) (int, error) {
	s.in.gather(first, second)
	n, err := s.read()
	s.dry = n < len(first)+len(second)
	if n == 0 && err == nil {
		err = io.EOF
	}
	return n, err
}

// WriteParts writes parts to a stream, and may change the list. Unless it may wait, it returns those that the kernel has no room for.
func (s *Socket) WriteParts(parts [][]byte, wait bool) (left [][]byte, err error) {
	defer func() { clear(s.out.vectors[:cap(s.out.vectors)]) }() // an idle connection must not keep them in memory
	for s.out.hasty = !wait; len(parts) > 0; {
		s.out.gather(parts...)
		err := s.raw.Write(s.out.try)
		if err == nil && s.out.errno == unix.EAGAIN {
			break
		}
		n, err := s.out.result("sendmsg", err)
		if err != nil {
			return nil, err
		}
		for ; len(parts) > 0 && n >= len(parts[0]); parts = parts[1:] {
			n -= len(parts[0])
		}
		if n > 0 {
			parts[0] = parts[0][n:]
		}
	}
	return parts, nil
}
