package agent

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"sync"

	"golang.org/x/sys/unix"
)

// The agent may have other mounts than its client, and files that the client must not read. So it follows no link out of the
// folder that a copy's request carries. The client opens those paths, when asked on a socket of packets, its opener:
//
//	question  toRead or toDescribe (1) | a path within the folder
//	answer    errno (4), and if that is 0 the descriptor
const toRead, toDescribe = 'r', 's'

// clientFiles is a folder as the agent's client sees it. Goroutines may share it.
type clientFiles struct {
	root     *os.Root // nil if the agent cannot read the folder,
	unopened error    // for this reason

	asking sync.Mutex
	opener *net.UnixConn // nil if the client has none
}

// newClientFiles borrows the folder, and keeps the opener.
func newClientFiles(folder *os.File, opener *net.UnixConn) *clientFiles {
	c := &clientFiles{opener: opener}
	c.root, c.unopened = os.OpenRoot(fmt.Sprint("/proc/self/fd/", folder.Fd())) // in the agent's container it may have no other path
	return c
}

func (c *clientFiles) close() {
	if c.root != nil {
		c.root.Close()
	}
	if c.opener != nil {
		c.opener.Close()
	}
}

// Open implements fs.FS.
func (c *clientFiles) Open(name string) (fs.File, error) {
	if c.root == nil {
		return c.ask(toRead, name, c.unopened)
	}
	f, err := c.root.FS().Open(name)
	if err != nil {
		return c.ask(toRead, name, err)
	}
	return f, nil
}

// Stat implements fs.StatFS. It does not open the file for reading, which a pipe would block.
func (c *clientFiles) Stat(name string) (info fs.FileInfo, err error) {
	err = c.unopened
	if err == nil {
		info, err = fs.Stat(c.root.FS(), name)
	}
	if err == nil {
		return info, nil
	}
	f, err := c.ask(toDescribe, name, err)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	return f.Stat()
}

// ask has the client open what the agent has failed to.
func (c *clientFiles) ask(purpose byte, name string, failure error) (fs.File, error) {
	if c.opener == nil || !fs.ValidPath(name) {
		return nil, failure
	}
	c.asking.Lock()
	defer c.asking.Unlock()
	_, _ = c.opener.Write(append([]byte{purpose}, name...)) // the read finds a broken socket
	answer, f, lost, err := readPacket(c.opener, make([]byte, 4))
	switch {
	case f != nil:
		return f, nil
	case lost:
		err = unix.EMFILE
	case len(answer) == 4:
		err = unix.Errno(binary.BigEndian.Uint32(answer))
	case err == nil:
		err = errors.New("the client did not answer")
	}
	return nil, &fs.PathError{Op: "open", Path: name, Err: err}
}

// packetConn returns a connection on a duplicate of a socket.
func packetConn(socket *os.File) (*net.UnixConn, error) {
	conn, err := net.FileConn(socket)
	if err != nil {
		return nil, err
	}
	packets, ok := conn.(*net.UnixConn)
	if !ok {
		conn.Close()
		return nil, errors.New("an opener must be a Unix socket")
	}
	return packets, nil
}

// startOpener is the client's side. It returns the socket to give the agent, and answers until every duplicate of that is closed.
func startOpener(folder *os.File) (*os.File, error) {
	pair, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_SEQPACKET|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, os.NewSyscallError("socketpair", err)
	}
	ours, theirs := os.NewFile(uintptr(pair[0]), "opener"), os.NewFile(uintptr(pair[1]), "opener")
	defer ours.Close()
	conn, err := packetConn(ours)
	if err != nil {
		theirs.Close()
		return nil, err
	}
	within, _ := folder.SyscallConn() // it fails only for nil
	go func() {
		defer conn.Close()
		question := make([]byte, maxPacket)
		for {
			n, err := conn.Read(question)
			if err != nil || within.Control(func(folder uintptr) { answerOpen(conn, int(folder), question[:n]) }) != nil {
				return
			}
		}
	}()
	return theirs, nil
}

func answerOpen(conn *net.UnixConn, folder int, question []byte) {
	flags := unix.O_RDONLY | unix.O_NONBLOCK
	if question[0] == toDescribe {
		flags = unix.O_PATH
	}
	fd, err := -1, error(unix.EINTR)
	for err == unix.EINTR {
		fd, err = unix.Openat(folder, string(question[1:]), flags|unix.O_CLOEXEC, 0)
	}
	var rights []byte
	if err == nil {
		defer unix.Close(fd)
		rights = unix.UnixRights(fd)
	}
	errno, _ := err.(unix.Errno)
	_, _, _ = conn.WriteMsgUnix(binary.BigEndian.AppendUint32(nil, uint32(errno)), rights, nil) // the next read finds a broken socket
}
