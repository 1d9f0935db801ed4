package agent

import (
	"errors"
	"fmt"
	"net"
	"os"

	"golang.org/x/sys/unix"
)

// checkPeer admits the agent's own user and root.
func checkPeer(conn *net.UnixConn) error {
	raw, err := conn.SyscallConn()
	if err != nil {
		return err
	}
	var peer *unix.Ucred
	var credErr error
	err = raw.Control(func(fd uintptr) {
		peer, credErr = unix.GetsockoptUcred(int(fd), unix.SOL_SOCKET, unix.SO_PEERCRED)
	})
	if err := errors.Join(err, credErr); err != nil {
		return fmt.Errorf("identify the peer: %w", err)
	}
	if peer.Uid != 0 && int(peer.Uid) != os.Geteuid() {
		return fmt.Errorf("process %d belongs to user %d, not to the agent's", peer.Pid, peer.Uid)
	}
	return nil
}

// readPacket reads one packet into buf, and the file sent with it, if any.
func readPacket(conn *net.UnixConn, buf []byte) (packet []byte, file *os.File, err error) {
	control := make([]byte, unix.CmsgSpace(4))
	n, controlLen, flags, _, err := conn.ReadMsgUnix(buf, control)
	if err != nil {
		return nil, nil, err
	}
	messages, _ := unix.ParseSocketControlMessage(control[:controlLen]) // the kernel wrote it
	for _, m := range messages {
		fds, _ := unix.ParseUnixRights(&m)
		for _, fd := range fds {
			if file == nil {
				file = os.NewFile(uintptr(fd), "segment")
			} else {
				unix.Close(fd)
			}
		}
	}
	if flags&unix.MSG_TRUNC != 0 {
		n = 0 // half a request must not parse as a whole one
	}
	return buf[:n], file, nil
}

func mapShared(fd int) ([]byte, error) {
	// Touching a page of a file that has shrunk would kill the agent.
	if seals, err := unix.FcntlInt(uintptr(fd), unix.F_GET_SEALS, 0); err != nil || seals&unix.F_SEAL_SHRINK == 0 {
		return nil, errors.New("a segment must be a memfd sealed with F_SEAL_SHRINK")
	}
	var stat unix.Stat_t
	if err := unix.Fstat(fd, &stat); err != nil {
		return nil, fmt.Errorf("size of a segment: %w", err)
	}
	memory, err := unix.Mmap(fd, 0, int(stat.Size), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return nil, fmt.Errorf("map a segment of %d bytes: %w; raise the agent's limit on memory or address space (ulimit -v)", stat.Size, err)
	}
	return memory, nil
}

// populate makes pages resident without changing them. Kernels before 5.14
// refuse, which costs only time.
func populate(pages []byte) { unix.Madvise(pages, unix.MADV_POPULATE_WRITE) }

func unmap(memory []byte) {
	if err := unix.Munmap(memory); err != nil {
		panic("agent: unmapped a segment twice: " + err.Error())
	}
}
