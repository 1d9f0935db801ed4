package secure

import (
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// segmentLimit returns a net.Dialer's Control. The limit must be set before the SYN, which announces it.
func segmentLimit(size int) func(_, _ string, raw syscall.RawConn) error {
	return func(_, _ string, raw syscall.RawConn) error {
		return raw.Control(func(fd uintptr) {
			_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_MAXSEG, size) // a kernel that refuses may not need it
		})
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
