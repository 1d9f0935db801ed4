package main

import (
	"context"
	"embed"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/braid-net/braid/internal/lab/wan"
)

//go:embed workers/gloo.py workers/mpi.c
var sources embed.FS

// peer is a library, a form of all-reduce, and its connections for each site pair.
type peer struct {
	library, form string
	connections   int
}

// nobody is the peer that sends nothing, and leaves the links to the tenants.
var nobody peer

func (p peer) String() string {
	if p == nobody {
		return "nobody"
	}
	return fmt.Sprintf("%s-%s:%d", p.library, p.form, p.connections)
}

var peerSyntax = regexp.MustCompile(`^(gloo|mpi)-(ring|alltoall):([1-9][0-9]{0,2})$`)

func parsePeers(list string) (peers []peer, err error) {
	for text := range strings.SplitSeq(list, ",") {
		if text == nobody.String() {
			peers = append(peers, nobody)
			continue
		}
		parts := peerSyntax.FindStringSubmatch(text)
		if parts == nil {
			return nil, fmt.Errorf("%q is not a peer; write gloo-ring, gloo-alltoall, mpi-ring or mpi-alltoall, then :CONNECTIONS; or nobody", text)
		}
		connections, _ := strconv.Atoi(parts[3])
		peers = append(peers, peer{parts[1], parts[2], connections})
	}
	return peers, nil
}

// job is one peer's processes.
type job struct {
	peer
	dir, control string
	floats       int64
	ring         []*wan.Node // each sends to the next
	fail         func(error) // called when a process ends
	running      sync.WaitGroup
}

func (j *job) start(ctx context.Context) error {
	if err := os.CopyFS(j.dir, sources); err != nil {
		return err
	}
	if j.library == "gloo" {
		return j.startGloo(ctx)
	}
	return j.startMPI(ctx)
}

// command makes a command that is asked to stop, and then killed, when ctx ends.
func (j *job) command(ctx context.Context, name string, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(ctx, name, args...)
	cmd.Dir, cmd.Stderr = j.dir, os.Stderr
	cmd.Cancel = func() error { return cmd.Process.Signal(syscall.SIGTERM) }
	cmd.WaitDelay = 5 * time.Second
	return cmd
}

func (j *job) launch(node *wan.Node, cmd *exec.Cmd) error {
	if err := node.Start(cmd); err != nil {
		return err
	}
	j.running.Go(func() { j.fail(errors.Join(fmt.Errorf("%s ended early", cmd.Path), cmd.Wait())) })
	return nil
}

// venvPython is the interpreter that has PyTorch, from the repository's root.
const venvPython = ".venv/bin/python"

func (j *job) startGloo(ctx context.Context) error {
	python, err := filepath.Abs(venvPython) // the workers run in another folder
	if err != nil {
		return err
	}
	// Gloo's ring sends from each rank to the one before it.
	ranks := slices.Clone(j.ring)
	slices.Reverse(ranks)
	for rank, node := range ranks {
		cmd := j.command(ctx, python, "workers/gloo.py", j.control, j.form,
			fmt.Sprint(j.floats), fmt.Sprint(j.connections), fmt.Sprint(rank), fmt.Sprint(len(ranks)))
		cmd.Env = append(os.Environ(), "GLOO_SOCKET_IFNAME=wan", "OMP_NUM_THREADS=1")
		if err := j.launch(node, cmd); err != nil {
			return err
		}
	}
	return nil
}

// handlesVariable tells this program that mpirun has run it in place of ssh, and
// lists the nodes as ADDRESS=HANDLE.
const handlesVariable = "BRAID_PEERS_NODES"

func (j *job) startMPI(ctx context.Context) error {
	build := j.command(ctx, "mpicc", "-O2", "-rdynamic", "-o", "mpi", "workers/mpi.c")
	err := j.ring[0].Start(build)
	if err == nil {
		err = build.Wait()
	}
	if err != nil {
		return fmt.Errorf("build the worker (install libopenmpi-dev): %w", err)
	}
	self, err := os.Executable()
	if err != nil {
		return err
	}
	var hosts, handles []string
	for _, node := range j.ring {
		hosts = append(hosts, node.Addr().String())
		handles = append(handles, node.Addr().String()+"="+node.Handle())
	}
	args := []string{"--allow-run-as-root", "--bind-to", "none", "--host", strings.Join(hosts, ",")}
	for _, setting := range [][2]string{
		{"plm_rsh_agent", self},
		{"plm_rsh_no_tree_spawn", "1"},
		{"orte_leave_session_attached", "1"}, // so that daemons die with mpirun
		{"rtc", "^hwloc"},                    // its shared topology file assumes one daemon on a machine
		{"oob_tcp_if_include", "wan"},
		{"pml", "ob1"},
		{"btl", "tcp,self"},
		{"btl_tcp_if_include", "wan"},
		{"btl_tcp_links", fmt.Sprint(j.connections)},
		{"pml_ob1_max_send_per_range", fmt.Sprint(j.connections)}, // or a message uses only four
		{"pml_ob1_max_rdma_per_request", fmt.Sprint(j.connections)},
		{"pml_ob1_recv_pipeline_depth", fmt.Sprint(4 * j.connections)},
		{"pml_ob1_send_pipeline_depth", fmt.Sprint(4 * j.connections)},
		{"btl_tcp_flags", "send,inplace"}, // emulated RDMA costs more round trips
		{"btl_tcp_sndbuf", "0"},           // leave buffers to the kernel, which may grow them to 256 MB
		{"btl_tcp_rcvbuf", "0"},
		{"mpi_yield_when_idle", "1"},
		{"coll_tuned_use_dynamic_rules", "1"},
		{"coll_tuned_allreduce_algorithm", "ring"},
		{"coll_tuned_alltoall_algorithm", "linear"}, // all pairs at once
	} {
		args = append(args, "--mca", setting[0], setting[1])
	}
	cmd := j.command(ctx, "mpirun", append(args, filepath.Join(j.dir, "mpi"), j.control, j.form, fmt.Sprint(j.floats))...)
	cmd.Env = append(os.Environ(), handlesVariable+"="+strings.Join(handles, ","), "TMPDIR="+j.dir)
	return j.launch(j.ring[0], cmd)
}

// remoteShell does what "ssh HOST COMMAND..." would, for a node of the network.
func remoteShell() error {
	if len(os.Args) < 3 {
		return fmt.Errorf("%s is set, so expected HOST COMMAND", handlesVariable)
	}
	if err := unix.Prctl(unix.PR_SET_PDEATHSIG, uintptr(unix.SIGKILL), 0, 0, 0); err != nil {
		return err
	}
	for node := range strings.SplitSeq(os.Getenv(handlesVariable), ",") {
		host, handle, _ := strings.Cut(node, "=")
		if host != os.Args[1] {
			continue
		}
		// Nodes share a host name, so their daemons need separate directories.
		dir, err := os.MkdirTemp("", "")
		if err != nil {
			return err
		}
		cmd := exec.Command("sh", "-c", "exec "+strings.Join(os.Args[2:], " "))
		cmd.Env, cmd.Stdout, cmd.Stderr = append(os.Environ(), "TMPDIR="+dir), os.Stdout, os.Stderr
		if err := wan.StartIn(handle, cmd); err != nil {
			return err
		}
		return cmd.Wait()
	}
	return fmt.Errorf("no node has the address %s", os.Args[1])
}
