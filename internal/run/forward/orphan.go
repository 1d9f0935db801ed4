package forward

import (
	"encoding/binary"
	"net"

	"golang.org/x/sys/unix"
)

// The layouts of inet_diag_req_v2 and inet_diag_msg, as in sock_diag(7).
type (
	socketID struct {
		Port, PeerPort [2]byte
		IP, PeerIP     [16]byte
		Interface      uint32
		Cookie         [2]int32
	}
	socketQuestion struct {
		unix.NlMsghdr
		Family, Protocol uint8
		_                [2]byte
		States           uint32
		ID               socketID
	}
	socketAnswer struct {
		unix.NlMsghdr
		Family, State uint8
		_             [2]byte
		ID            socketID
		_             [4]uint32
		Inode         uint32 // 0 if no process has it open
	}
)

// orphaned reports whether the program has closed its socket with data unsent. Nothing on
// the connection shows that, so it is not known of a program in another network namespace.
func orphaned(tcp *net.TCPConn) (is, known bool) {
	program, known := lookUp(tcp)
	return known && program.closing() && program.Inode == 0, known
}

// closing reports whether a socket's end has yet to be acknowledged.
func (a socketAnswer) closing() bool {
	return a.State == unix.BPF_TCP_FIN_WAIT1 || a.State == unix.BPF_TCP_LAST_ACK || a.State == unix.BPF_TCP_CLOSING
}

// lookUp asks the kernel about the program's end of a connection.
func lookUp(tcp *net.TCPConn) (answer socketAnswer, known bool) {
	program, forwarder := tcp.RemoteAddr().(*net.TCPAddr).AddrPort(), tcp.LocalAddr().(*net.TCPAddr).AddrPort()
	question := socketQuestion{Family: unix.AF_INET6, Protocol: unix.IPPROTO_TCP, ID: socketID{Cookie: [2]int32{-1, -1}}}
	question.NlMsghdr = unix.NlMsghdr{Len: uint32(binary.Size(question)), Type: unix.SOCK_DIAG_BY_FAMILY, Flags: unix.NLM_F_REQUEST}
	if program.Addr().Unmap().Is4() {
		question.Family = unix.AF_INET
	}
	binary.BigEndian.PutUint16(question.ID.Port[:], program.Port())
	binary.BigEndian.PutUint16(question.ID.PeerPort[:], forwarder.Port())
	copy(question.ID.IP[:], program.Addr().Unmap().AsSlice())
	copy(question.ID.PeerIP[:], forwarder.Addr().Unmap().AsSlice())

	kernel, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC|unix.SOCK_NONBLOCK, unix.NETLINK_SOCK_DIAG)
	if err != nil {
		return answer, false
	}
	defer unix.Close(kernel)
	message, _ := binary.Append(nil, binary.NativeEndian, question) // neither this nor Decode fails for a fixed size
	if _, err := unix.Write(kernel, message); err != nil {
		return answer, false
	}
	message = make([]byte, binary.Size(answer))
	if _, err := unix.Read(kernel, message); err != nil {
		return answer, false
	}
	_, _ = binary.Decode(message, binary.NativeEndian, &answer)
	known = answer.Type == unix.SOCK_DIAG_BY_FAMILY && answer.State != unix.BPF_TCP_LISTEN // it falls back on a listener of that port
	return answer, known
}
