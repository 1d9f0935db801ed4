package forward

import (
	"net"

	"golang.org/x/sys/unix"
)

// kernelState returns the bytes that a connection's peer has yet to acknowledge,
// and whether it is over: reset, finished in both directions, or closed here.
func kernelState(tcp *net.TCPConn) (unacknowledged int, over bool) {
	raw, err := tcp.SyscallConn()
	if err != nil {
		return 0, true
	}
	err = raw.Control(func(fd uintptr) {
		unacknowledged, _ = unix.IoctlGetInt(int(fd), unix.SIOCOUTQ)
		info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO)
		over = err == nil && info.State == unix.BPF_TCP_CLOSE
	})
	return unacknowledged, over || err != nil
}
