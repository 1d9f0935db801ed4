// Package agent lends a host's endpoint to the training processes (ranks) that
// run on it. Ranks connect to a Unix socket that only the agent's user can
// open and pass tensors in shared memory; docs/agent-protocol.md describes the
// conversation.
//
// The agent extends a step's all-or-nothing rule to its ranks: the host asks
// to commit only once every local rank has, every rank sees every outcome, and
// a rank that dies aborts one step, at every site.
//
// Each connection is a rank (rank.go), whose tensors lie in segments (segment.go)
// and go to the library in operations (operation.go). The ranks of one job sit in
// its places (place.go), and the job (job.go) takes them through one step after
// another (step.go). Outside steps, ranks can send each other bytes (stream.go).
// At the end the agent stays until other hosts have what it owes them (end.go).
// If it is only being restarted, it hands its ranks over to its successor (resume.go, retire.go).
package agent

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net"
	"os"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"github.com/braid-net/braid"
	"github.com/braid-net/braid/internal/sys/limit"
	"github.com/braid-net/braid/internal/sys/rawio"
)

// maxSocketPath is the size of sockaddr_un's path, less its terminator.
const maxSocketPath = 107

// stoppedSuffix names the file beside the socket which tells a launch that the next agent is worth waiting for.
const stoppedSuffix = ".stopped"

// Listen opens the agent's socket, replacing one that a dead agent left behind.
func Listen(path string) (*net.UnixListener, error) {
	if len(path) > maxSocketPath {
		return nil, fmt.Errorf("socket path %s is longer than the system's limit of %d bytes: give --socket a shorter one, or shorten TMPDIR if it is there", path, maxSocketPath)
	}
	if Serving(path) {
		return nil, fmt.Errorf("another agent is serving %s", path)
	}
	if info, err := os.Lstat(path); err == nil && info.Mode()&fs.ModeSocket != 0 {
		os.Remove(path) // if this fails, so does the listen below
	}
	ln, err := net.ListenUnix("unixpacket", &net.UnixAddr{Name: path})
	if err != nil {
		return nil, err
	}
	// Whoever slips in before this takes effect is turned away by checkPeer.
	if err := os.Chmod(path, 0o600); err != nil {
		ln.Close()
		return nil, err
	}
	return ln, nil
}

// Serving reports whether an agent, of any user, may be listening at path.
func Serving(path string) bool {
	conn, err := net.Dial("unixpacket", path)
	if err == nil {
		conn.Close()
	}
	return err == nil || errors.Is(err, fs.ErrPermission)
}

type agent struct {
	endpoint *braid.Endpoint
	log      *slog.Logger
	ctx      context.Context // ends when the agent stops
	running  sync.WaitGroup
	ending   ending
	late     latecomers

	socket     string
	folder     string       // of its socket
	ports      sync.Map     // the rank that listens on each
	joining    atomic.Int32 // ranks that outlast the agent, and have neither an answer nor word of its restart
	restarting atomic.Bool

	mu   sync.Mutex // before job.mu
	jobs map[string]*job
}

// Serve serves the ranks that connect to ln until ctx ends. It closes ln, and
// returns once every job is closed and all shared memory is unmapped.
func Serve(ctx context.Context, ln *net.UnixListener, endpoint *braid.Endpoint, log *slog.Logger) error {
	a := &agent{endpoint: endpoint, log: log, jobs: map[string]*job{}}
	defer a.abandonMessages()
	return a.serve(ctx, ln)
}

func (a *agent) serve(ctx context.Context, ln *net.UnixListener) error {
	var cancel context.CancelFunc
	a.ctx, cancel = context.WithCancel(context.WithoutCancel(ctx))
	defer a.running.Wait()
	defer cancel()
	defer ln.Close()
	a.socket = ln.Addr().String()
	note := a.socket + stoppedSuffix
	os.Remove(note) // there is none, unless this agent is a successor
	context.AfterFunc(ctx, func() {
		if context.Cause(ctx) != ErrCommandEnded && context.Cause(ctx) != braid.ErrReplaced {
			_ = os.WriteFile(note, nil, 0o600) // without it a launch fails at once, and says why
		}
		ln.Close()
	})
	err := a.accept(ctx, ln)
	if ctx.Err() == nil {
		return err
	}
	a.seeRanksOff(ctx)
	return nil
}

// accept serves the ranks that connect, until ln is closed.
func (a *agent) accept(ctx context.Context, ln *net.UnixListener) error {
	for {
		conn, err := limit.Accept(ctx, ln.AcceptUnix)
		if err != nil {
			return fmt.Errorf("accept a rank: %w", err)
		}
		if err := checkPeer(conn); err != nil {
			a.log.Warn("refused a local connection", "err", err)
			conn.Close()
			continue
		}
		gone := a.ending.track(conn)
		a.running.Go(func() {
			defer gone()
			serveRank(a, conn)
		})
	}
}

// admit gives a rank its place in the job, which it starts if this is the first
// rank. If the rank's predecessor is still being cleared away, it waits.
func (a *agent) admit(ctx context.Context, spec jobSpec, localRank int) (*job, error) {
	for {
		j := a.jobNamed(spec)
		retry, err := j.take(spec, localRank)
		if retry == nil {
			return j, err
		}
		select {
		case <-retry:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

func (a *agent) jobNamed(spec jobSpec) *job {
	a.mu.Lock()
	defer a.mu.Unlock()
	if j := a.jobs[spec.Name]; j != nil {
		return j
	}
	j := newJob(a.ctx, spec, a.endpoint.Addr(), a.log)
	j.agent = a
	a.jobs[spec.Name] = j
	a.running.Go(func() {
		j.run(a.endpoint)
		a.mu.Lock()
		delete(a.jobs, spec.Name)
		a.mu.Unlock()
		close(j.closed)
	})
	return j
}

// checkPeer admits the agent's own user and root.
func checkPeer(conn *net.UnixConn) error {
	var peer *unix.Ucred
	err := net.ErrClosed
	rawio.Control(conn, func(fd int) { peer, err = unix.GetsockoptUcred(fd, unix.SOL_SOCKET, unix.SO_PEERCRED) })
	if err != nil {
		return fmt.Errorf("identify the peer: %w", err)
	}
	if peer.Uid != 0 && int(peer.Uid) != os.Geteuid() {
		return fmt.Errorf("process %d belongs to user %d, not to the agent's", peer.Pid, peer.Uid)
	}
	return nil
}
