// Package limit names the limits of the system that a process meets, and lets it wait them out.
package limit

import (
	"context"
	"errors"
	"fmt"
	"math"
	"net"
	"os"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/braid-net/braid/internal/proto/drive"
)

const (
	// pause keeps a lack of something from becoming a busy loop.
	pause = 100 * time.Millisecond
	// noteLife is long enough for a node's log, and for one scrape of its metrics.
	noteLife = 15 * time.Second
)

// Files returns how many files the process may have open. Go raises the soft limit to the hard one.
func Files() int {
	var files syscall.Rlimit
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files) // it fails only for a bad argument
	return int(min(files.Cur, math.MaxInt32))
}

// OnFiles names the limit that Files returns.
func OnFiles() string {
	return fmt.Sprintf("its limit of %d open files (ulimit -Hn, or LimitNOFILE under systemd)", Files())
}

// OnTasks names the limits on threads and processes. The kernel does not say which of them it was.
const OnTasks = "a limit on threads and processes (ulimit -u, TasksMax under systemd, or the container's pids.max)"

// Behind names the limit that caused an error, and the setting that raises it. It returns "" for any other error.
func Behind(err error) string {
	var op string
	if call, ok := errors.AsType[*os.SyscallError](err); ok {
		op = call.Syscall
	} else if file, ok := errors.AsType[*os.PathError](err); ok {
		op = file.Op
	}
	_, socket := errors.AsType[*net.OpError](err)
	switch errno, _ := errors.AsType[syscall.Errno](err); {
	case errno == syscall.EMFILE:
		return OnFiles()
	case errno == syscall.ENFILE:
		return "the machine's limit on open files (sysctl fs.file-max)"
	case errno == syscall.ENOMEM:
		return "a limit on memory or mappings (ulimit -v, its control group's, or sysctl vm.max_map_count)"
	case errno == syscall.ENOBUFS:
		return "the machine's limit on sockets' memory or on neighbours (sysctl net.ipv4.tcp_mem, net.ipv4.neigh.default.gc_thresh3)"
	case errno == syscall.ENOSPC && socket:
		return "the user's limit on watched sockets (sysctl fs.epoll.max_user_watches)"
	case errno == syscall.EADDRNOTAVAIL && op == "connect" && !toIPv6(err):
		return "the end of the machine's source ports (sysctl net.ipv4.ip_local_port_range)"
	case errno == syscall.EAGAIN && op == "fork/exec":
		return OnTasks
	}
	return ""
}

// toIPv6 matters because a machine that has no IPv6 address fails as one does that has no ports left.
func toIPv6(err error) bool {
	dial, ok := errors.AsType[*net.OpError](err)
	if !ok {
		return false
	}
	to, ok := dial.Addr.(*net.TCPAddr)
	return ok && to.IP.To4() == nil
}

type note struct {
	limit string
	at    time.Time
}

// last is the whole process's, as its limits are.
var last atomic.Pointer[note]

// Note records that the process has met a limit, unless that is "".
func Note(limit string) {
	if limit != "" {
		last.Store(&note{limit, time.Now()})
	}
}

// Met reports whether a limit caused an error, and if so notes it.
func Met(err error) bool {
	limit := Behind(err)
	Note(limit)
	return limit != ""
}

// Lately names the limit that was last noted, or returns "" if that was a while ago. Package contact makes a diagnosis of it.
func Lately(now time.Time) string {
	if n := last.Load(); n != nil && now.Sub(n.at) < noteLife {
		return n.limit
	}
	return ""
}

// Accept calls a listener's accept until that gives a connection, or an error that is not the kernel's, or ctx ends.
// Whatever the kernel refuses concerns one connection or one moment, and the listener is still good.
func Accept[C any](ctx context.Context, accept func() (C, error)) (C, error) {
	for {
		conn, err := accept()
		if _, kernel := errors.AsType[syscall.Errno](err); !kernel {
			return conn, err
		}
		Note(Behind(err))
		if drive.Sleep(ctx, pause) != nil {
			return conn, err
		}
	}
}
