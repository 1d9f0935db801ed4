package lan

import (
	"net"
	"time"

	"golang.org/x/sys/unix"
)

// tune makes the kernel end a connection whose writes have gone unacknowledged for failAfter.
//
// It also asks for congestion control that yields to loss. A host has a connection to every
// relay, and under BBR, which does not yield, they overflow its own queue together.
func tune(conn net.Conn, failAfter time.Duration) {
	tcp, ok := conn.(*net.TCPConn)
	if !ok {
		return
	}
	if raw, err := tcp.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) {
			_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(failAfter.Milliseconds()))
			now, _ := unix.GetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION)
			if now == "bbr" && unix.SetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION, "cubic") != nil {
				_ = unix.SetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION, "reno") // which needs no privilege
			}
		})
	}
}
