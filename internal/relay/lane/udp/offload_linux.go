package udp

import (
	"encoding/binary"
	"errors"
	"net"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/braid-net/braid/internal/relay/lane"
	"github.com/braid-net/braid/internal/sys/limit"
	"github.com/braid-net/braid/internal/sys/rawio"
)

const (
	maxSockets = lane.MaxStripes
	// socketBuffer rides out a pause of some tens of milliseconds at a lane's full rate.
	socketBuffer = 16 << 20
)

func sharePort(_, _ string, raw syscall.RawConn) error {
	var err error
	if failed := raw.Control(func(fd uintptr) { err = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_REUSEPORT, 1) }); failed != nil {
		return failed
	}
	return err
}

// dealByLane has the kernel choose among a port's sockets by a packet's lane. By default it goes
// by the source port, and one lane's flows would overtake each other in different sockets.
func dealByLane(conns []*net.UDPConn) {
	const lastByteOfID = 2
	program := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_B | unix.BPF_ABS, K: lastByteOfID},
		{Code: unix.BPF_ALU | unix.BPF_MOD | unix.BPF_K, K: uint32(len(conns))},
		{Code: unix.BPF_RET | unix.BPF_A},
	}
	raw, err := conns[0].SyscallConn()
	if err != nil {
		return
	}
	_ = raw.Control(func(fd uintptr) { // a refusal costs only speed
		_ = unix.SetsockoptSockFprog(int(fd), unix.SOL_SOCKET, unix.SO_ATTACH_REUSEPORT_CBPF, &unix.SockFprog{Len: uint16(len(program)), Filter: &program[0]})
	})
}

// tune sets what the kernel allows. Whatever it refuses costs only speed.
func tune(conn *net.UDPConn, receiving bool) {
	raw, err := conn.SyscallConn()
	if err != nil {
		return
	}
	_ = raw.Control(func(fd uintptr) {
		set := func(level, option, value int) error { return unix.SetsockoptInt(int(fd), level, option, value) }
		force, ask := unix.SO_SNDBUFFORCE, unix.SO_SNDBUF
		if receiving {
			force, ask = unix.SO_RCVBUFFORCE, unix.SO_RCVBUF
			_ = set(unix.IPPROTO_UDP, unix.UDP_GRO, 1)
			_ = set(unix.SOL_SOCKET, unix.SO_TIMESTAMPNS, 1)
			if set(unix.IPPROTO_IPV6, unix.IPV6_RECVPKTINFO, 1) != nil { // which serves IPv4 too, on a socket of both
				_ = set(unix.IPPROTO_IP, unix.IP_PKTINFO, 1)
			}
		}
		if set(unix.SOL_SOCKET, force, socketBuffer) != nil {
			_ = set(unix.SOL_SOCKET, ask, socketBuffer)
		}
		// Never fragment, and leave finding the MTU to mtuSearch.
		_ = set(unix.IPPROTO_IP, unix.IP_MTU_DISCOVER, unix.IP_PMTUDISC_PROBE)
		_ = set(unix.IPPROTO_IPV6, unix.IPV6_MTU_DISCOVER, unix.IPV6_PMTUDISC_PROBE)
	})
}

// pathMTU returns that of a connected socket's route; 0 if unknown.
func pathMTU(conn *net.UDPConn) (mtu int) {
	level, option := unix.IPPROTO_IPV6, unix.IPV6_MTU
	if conn.RemoteAddr().(*net.UDPAddr).IP.To4() != nil {
		level, option = unix.IPPROTO_IP, unix.IP_MTU
	}
	rawio.Control(conn, func(fd int) { mtu, _ = unix.GetsockoptInt(fd, level, option) })
	return mtu
}

// cramped reports whether a socket's buffer, as by Linux's default, is too small for what arrives in a few milliseconds.
func cramped(conn *net.UDPConn) bool {
	const enough = 2 << 20
	size := 0
	raw, err := conn.SyscallConn()
	if err == nil {
		_ = raw.Control(func(fd uintptr) { size, _ = unix.GetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_RCVBUF) })
	}
	return size < enough
}

// describe returns the size of the packets that the kernel has joined into one
// read of n bytes, and when it received them. reply is the part of control that makes an answer leave
// from the address that they came to: the kernel would choose the machine's first, and the sender ignore that.
func describe(control []byte, n int, now time.Time) (size int, arrived time.Time, reply []byte) {
	for len(control) >= unix.CmsgLen(0) {
		h, data, rest, err := unix.ParseOneSocketControlMessage(control)
		switch {
		case err != nil:
		case h.Level == unix.IPPROTO_UDP && h.Type == unix.UDP_GRO && len(data) >= 4:
			n = int(binary.NativeEndian.Uint32(data))
		case h.Level == unix.SOL_SOCKET && h.Type == unix.SCM_TIMESTAMPNS && len(data) >= int(unsafe.Sizeof(unix.Timespec{})):
			now = time.Unix((*unix.Timespec)(unsafe.Pointer(&data[0])).Unix())
		case h.Level == unix.IPPROTO_IP && h.Type == unix.IP_PKTINFO && len(data) >= unix.SizeofInet4Pktinfo:
			(*unix.Inet4Pktinfo)(unsafe.Pointer(&data[0])).Ifindex = 0 // the way back may be another
			reply = control[:h.Len]
		case h.Level == unix.IPPROTO_IPV6 && h.Type == unix.IPV6_PKTINFO && len(data) >= unix.SizeofInet6Pktinfo:
			(*unix.Inet6Pktinfo)(unsafe.Pointer(&data[0])).Ifindex = 0
			reply = control[:h.Len]
		}
		control = rest
	}
	return max(n, 1), now, reply
}

// overflows returns how many packets a socket has dropped for want of room; 0 if unknown.
func overflows(conn *net.UDPConn) uint32 {
	var memory [unix.SK_MEMINFO_VARS]uint32
	size := uint32(unsafe.Sizeof(memory))
	rawio.Control(conn, func(fd int) {
		_, _, _ = unix.Syscall6(unix.SYS_GETSOCKOPT, uintptr(fd), unix.SOL_SOCKET, unix.SO_MEMINFO, uintptr(unsafe.Pointer(&memory)), uintptr(unsafe.Pointer(&size)), 0)
	})
	return memory[unix.SK_MEMINFO_DROPS]
}

// offloads reports whether the kernel can cut batches apart. One before 4.18 would ignore the request, and refuse each as too long.
func offloads(conn *net.UDPConn) (can bool) {
	rawio.Control(conn, func(fd int) {
		_, err := unix.GetsockoptInt(fd, unix.IPPROTO_UDP, unix.UDP_SEGMENT)
		can = err == nil
	})
	return can
}

// A refusal may be for the moment, as when the table of neighbours is full. So offload is tried
// again after firstRest batches, and then after twice as many each time, up to longestRest.
const (
	firstRest   = 16
	longestRest = 4096
)

// messageWriter is a *rawio.Socket.
type messageWriter interface {
	WriteMessage(b, control []byte, to *rawio.Peer) (int, error)
}

// batchWriter writes many packets in one call, where the kernel and the device can cut them apart.
type batchWriter struct {
	socket     messageWriter
	control    []byte // nil if the kernel cannot
	rest, left int    // batches to write packet by packet: after the last refusal, and from now
}

func newBatchWriter(socket messageWriter, offloads bool) *batchWriter {
	if !offloads {
		return &batchWriter{socket: socket, rest: longestRest, left: longestRest}
	}
	w := &batchWriter{socket: socket, control: make([]byte, unix.CmsgSpace(2))}
	h := (*unix.Cmsghdr)(unsafe.Pointer(&w.control[0]))
	h.Level, h.Type = unix.IPPROTO_UDP, unix.UDP_SEGMENT
	h.SetLen(unix.CmsgLen(2))
	return w
}

func (w *batchWriter) write(batch []byte, size int) {
	switch {
	case len(batch) == size:
	case w.left > 0:
		w.left--
	case w.offload(batch, size):
		w.rest = 0
		return
	default:
		w.rest = min(max(2*w.rest, firstRest), longestRest)
		w.left = w.rest
		if w.rest == longestRest {
			limit.NoteSlowing(limit.NoOffload)
		}
	}
	for ; len(batch) > 0; batch = batch[size:] {
		_, _ = w.socket.WriteMessage(batch[:size], nil, nil)
	}
}

// offload reports false if the kernel has refused to cut the batch. Any other error only loses it.
func (w *batchWriter) offload(batch []byte, size int) bool {
	if w.control == nil {
		return false
	}
	binary.NativeEndian.PutUint16(w.control[unix.CmsgLen(0):], uint16(size))
	_, err := w.socket.WriteMessage(batch, w.control, nil)
	return !errors.Is(err, unix.EIO) && !errors.Is(err, unix.EINVAL) && !errors.Is(err, unix.ENOPROTOOPT)
}
