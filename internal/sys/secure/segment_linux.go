package secure

import (
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// prepare returns the Control of a dialer or a listener. A limit on segments must be set before the SYN, which announces it.
func prepare(segment int, yielding bool) func(_, _ string, raw syscall.RawConn) error {
	return func(_, _ string, raw syscall.RawConn) error {
		return raw.Control(func(fd uintptr) {
			if segment != fullSegment {
				_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_MAXSEG, segment) // a kernel that refuses may not need it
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

func tcpInfo(conn net.Conn) (info unix.TCPInfo) {
	tcp, ok := conn.(*net.TCPConn)
	if !ok {
		return info
	}
	if raw, err := tcp.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { // it fails only if the connection has closed
			if got, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
				info = *got
			}
		})
	}
	return info
}

// segmentOf returns the most that the connection sends in one packet; 0 if unknown.
func segmentOf(conn net.Conn) int { return int(tcpInfo(conn).Snd_mss) }

// PathMTU returns the largest packet that the kernel believes to reach the peer; 0 if unknown.
func (c *Conn) PathMTU() int { return int(tcpInfo(c.Socket()).Pmtu) }
