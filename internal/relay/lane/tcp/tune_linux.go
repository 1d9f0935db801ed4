package tcp

import (
	"net"

	"golang.org/x/sys/unix"
)

// tune asks for BBR, which random loss does not slow, and keeps unsent data in
// the relay's queue, where it can still take another connection. A kernel that
// refuses is slower and no less correct; braid doctor says so.
func tune(conn net.Conn) {
	raw, err := conn.(*net.TCPConn).SyscallConn()
	if err != nil {
		return
	}
	_ = raw.Control(func(fd uintptr) {
		_ = unix.SetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION, "bbr")
		_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, 32<<10)
	})
}
