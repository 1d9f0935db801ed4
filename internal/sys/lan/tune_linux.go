package lan

import (
	"net"
	"time"

	"golang.org/x/sys/unix"

	"github.com/braid-net/braid/internal/sys/secure"
)

// maxUnsent is the most that the kernel holds for a connection beyond what is in flight.
// By itself it would hold megabytes, and on a slow network credit would wait for seconds behind them.
const maxUnsent = 128 << 10

// tune makes the kernel end a connection whose writes have gone unacknowledged for failAfter.
func tune(conn net.Conn, failAfter time.Duration) {
	control(conn, func(fd int) {
		_ = unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(failAfter.Milliseconds()))
		_ = unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, maxUnsent)
		secure.Yield(fd) // in case it came from a dialer or a listener that had not
	})
}

// acknowledge sends at once what TCP would delay. Between checkups a connection is silent,
// so the far kernel would take their period for its round trip and pace to that: after
// any loss, to 30 Mbit/s. A relay that had recovered would then never pass a padded checkup.
func acknowledge(conn net.Conn) {
	control(conn, func(fd int) { _ = unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_QUICKACK, 1) })
}

func read(conn net.Conn) (r reading) {
	control(conn, func(fd int) {
		info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO)
		if err != nil {
			return
		}
		r.delivered, r.resent = info.Delivered, info.Total_retrans-info.Dsack_dups
		r.refused = time.Duration(info.Rwnd_limited) * time.Microsecond
		if info.Notsent_bytes > 0 {
			windows := 1 + float64(info.Notsent_bytes)/max(float64(info.Snd_cwnd)*float64(info.Snd_mss), 1)
			r.wait = time.Duration(windows*float64(info.Rtt)) * time.Microsecond
		}
	})
	return r
}

func control(conn net.Conn, do func(fd int)) {
	tcp, ok := conn.(*net.TCPConn)
	if !ok {
		return
	}
	if raw, err := tcp.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { do(int(fd)) })
	}
}
