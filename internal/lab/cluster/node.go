package cluster

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"syscall"
	"time"

	"github.com/braid-net/braid/internal/lab/wan"
	"github.com/braid-net/braid/internal/sys/config"
	"github.com/braid-net/braid/internal/sys/pki"
)

// stopGrace is how long a process may take to leave cleanly, and write any
// profile that it was asked for.
const stopGrace = 5 * time.Second

// starvePeriod is the time of which a starved node loses a share, as the scenario format defines.
const starvePeriod = 100 * time.Millisecond

// Node is one machine of the lab. It outlives the processes that run on it.
type Node struct {
	pki.Identity
	Net   *wan.Node
	File  string // its node file
	Log   string // the output of all its processes
	Admin string // its HTTP address

	cluster *Cluster
	command []string      // nil if the lab runs nothing here
	issued  []os.DirEntry // what its folder holds when the disk is empty

	mu             sync.Mutex // guards the rest, and orders starts and signals; a leaf
	process        *process   // nil while none runs
	killed, paused int        // faults in force, which may overlap
	stopped        bool
	disk           disk
	spent          Usage // by processes that have gone
}

type process struct {
	pid    int
	doomed bool // the lab is ending it
	exited chan struct{}
}

// Name returns the node as a fault's target spells it.
func (n *Node) Name() string {
	if n.Role == pki.Controller {
		return string(n.Role)
	}
	return fmt.Sprintf("%s/%s/%d", n.Role, n.Site, n.ID)
}

// AgentSocket returns where braid agent listens if it runs on this host.
func (n *Node) AgentSocket() string { return filepath.Join(filepath.Dir(n.File), "agent.sock") }

// Env returns the variables that tell a program which node it is on.
func (n *Node) Env() []string {
	env := []string{
		nameVariable + "=" + n.cluster.Name(),
		"BRAID_CONFIG=" + n.File,
		"BRAID_ADMIN=" + n.Admin,
		"BRAID_SITE=" + n.Site,
		"BRAID_LAB_ADDR=" + n.Net.Addr().String(),
	}
	if n.Role == pki.Relay { // the lab itself may run under systemd
		env = append(env, config.StateVariable+"=")
	}
	if n.Role == pki.Host {
		env = append(env, "BRAID_HOST="+strconv.Itoa(n.ID), "BRAID_AGENT="+n.AgentSocket())
	}
	return env
}

// PID returns the ID of the node's process, or 0 if none runs.
func (n *Node) PID() int {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.process == nil {
		return 0
	}
	return n.process.pid
}

func (n *Node) boot() error {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.bootLocked()
}

// bootLocked starts the node's command, unless a fault or Close keeps it down.
func (n *Node) bootLocked() error {
	if len(n.command) == 0 || n.process != nil || n.killed > 0 || n.stopped {
		return nil
	}
	if err := n.loadDiskLocked(); err != nil {
		return fmt.Errorf("empty the disk of %s: %w", n.Name(), err)
	}
	log, err := os.OpenFile(n.Log, os.O_WRONLY|os.O_APPEND, 0)
	if err != nil {
		return err
	}
	defer log.Close()
	cmd := exec.Command(n.command[0], n.command[1:]...)
	cmd.Dir, cmd.Stdout, cmd.Stderr = filepath.Dir(n.File), log, log
	cmd.Env = slices.Concat(cmd.Environ(), n.cluster.options.Env, n.Env())
	// In a group of its own, a node gets no Ctrl-C, and a fault reaches its children.
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	if err := n.Net.Start(cmd); err != nil {
		return fmt.Errorf("start %s: %w", n.Name(), err)
	}
	n.process = &process{pid: cmd.Process.Pid, exited: make(chan struct{})}
	go n.reap(cmd, n.process)
	if n.paused > 0 {
		n.signalLocked(syscall.SIGSTOP)
	}
	if n.disk.full > 0 {
		return n.limitFilesLocked()
	}
	return nil
}

func (n *Node) reap(cmd *exec.Cmd, p *process) {
	defer close(p.exited)
	err := cmd.Wait()
	n.mu.Lock()
	n.process = nil
	n.spent.CPU += cmd.ProcessState.UserTime() + cmd.ProcessState.SystemTime()
	crashed := err != nil && !p.doomed
	n.mu.Unlock()
	if crashed {
		select {
		case n.cluster.crashes <- fmt.Errorf("%s crashed (%w); its log ends:\n%s", n.Name(), err, n.LogTail()):
		default:
		}
	}
}

// LogTail returns the start of the node's last panic, or else its last lines.
func (n *Node) LogTail() string {
	const most = 40
	log, err := os.ReadFile(n.Log)
	if err != nil {
		return err.Error()
	}
	lines := bytes.Split(bytes.TrimSpace(log), []byte("\n"))
	from := max(len(lines)-most, 0)
	for i, line := range lines {
		if bytes.HasPrefix(line, []byte("panic: ")) || bytes.HasPrefix(line, []byte("fatal error: ")) {
			from = i
		}
	}
	return string(bytes.Join(lines[from:min(from+most, len(lines))], []byte("\n")))
}

func (n *Node) signalLocked(signal syscall.Signal) {
	if n.process != nil {
		_ = syscall.Kill(-n.process.pid, signal) // fails only if it has just exited
	}
}

// end sends the running process a signal that it is meant to die of, and
// returns a channel that is closed once it has.
func (n *Node) end(signal syscall.Signal) <-chan struct{} {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.process == nil {
		gone := make(chan struct{})
		close(gone)
		return gone
	}
	n.process.doomed = true
	n.spent.PeakRSS = max(n.spent.PeakRSS, ProcessUsage(n.process.pid).PeakRSS)
	n.signalLocked(signal)
	n.signalLocked(syscall.SIGCONT)
	return n.process.exited
}

// halt sends SIGKILL and waits for the process to go. Undoing the last in force restarts the node.
func (n *Node) halt() Undo {
	n.mu.Lock()
	n.killed++
	n.mu.Unlock()
	<-n.end(syscall.SIGKILL)
	return sync.OnceValue(func() error {
		n.mu.Lock()
		defer n.mu.Unlock()
		n.killed--
		return n.bootLocked()
	})
}

// Pause sends SIGSTOP. Undoing the last pause in force sends SIGCONT.
func (n *Node) Pause() Undo {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.paused++
	n.signalLocked(syscall.SIGSTOP)
	return sync.OnceValue(func() error {
		n.mu.Lock()
		defer n.mu.Unlock()
		n.paused--
		if n.paused == 0 {
			n.signalLocked(syscall.SIGCONT)
		}
		return nil
	})
}

// Starve pauses the node for pct percent of every 100 ms, until it is undone or the lab closes.
func (n *Node) Starve(pct float64) Undo {
	return n.torment(func(ctx context.Context) {
		ticker := time.NewTicker(starvePeriod)
		defer ticker.Stop()
		for ctx.Err() == nil {
			resume := n.Pause()
			waitFor(ctx, time.After(time.Duration(pct/100*float64(starvePeriod))))
			if pct >= 100 { // not even a moment between two periods
				<-ctx.Done()
			}
			_ = resume() // never fails
			waitFor(ctx, ticker.C)
		}
	})
}

// followSteal pauses the node whenever its network is stopped by stolen time, until it is undone or the lab closes.
func (n *Node) followSteal() Undo {
	return n.torment(func(ctx context.Context) {
		for ctx.Err() == nil {
			from, until := n.Net.Slice()
			if wait := time.Until(from); wait > 0 {
				resume := n.Pause()
				waitFor(ctx, time.After(wait))
				_ = resume() // never fails
			}
			waitFor(ctx, time.After(time.Until(until)))
		}
	})
}

// torment runs a fault's goroutine. Undoing it ends the context, and waits.
func (n *Node) torment(fault func(context.Context)) Undo {
	ctx, cancel := context.WithCancel(n.cluster.open)
	var running sync.WaitGroup
	running.Go(func() { fault(ctx) })
	return func() error {
		cancel()
		running.Wait()
		return nil
	}
}

func waitFor(ctx context.Context, tick <-chan time.Time) {
	select {
	case <-tick:
	case <-ctx.Done():
	}
}

func (n *Node) stop() {
	n.mu.Lock()
	n.stopped = true
	n.mu.Unlock()
	select {
	case <-n.end(syscall.SIGTERM):
	case <-time.After(stopGrace):
		<-n.end(syscall.SIGKILL)
	}
}
