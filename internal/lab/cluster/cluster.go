// Package cluster runs a whole Braid cluster of real processes on an emulated
// network, and injects faults into it. It puts no work on the cluster: the
// caller says what the hosts run.
//
// A program that uses it calls wan.Enter first. Nothing outlives that program,
// even if it is killed, except a folder that the next lab sweeps away.
package cluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"github.com/braid-net/braid/internal/lab/scenario"
	"github.com/braid-net/braid/internal/lab/wan"
	"github.com/braid-net/braid/internal/sys/config"
	"github.com/braid-net/braid/internal/sys/pki"
	"github.com/braid-net/braid/internal/sys/runstore"
)

// Options says what to run. Only Scenario is required.
type Options struct {
	// Scenario gives the links, already scaled, and the node counts. Its job,
	// streams and faults are ignored.
	Scenario *scenario.Scenario
	Network  wan.Options
	// Shared is a network to run on beside other clusters, in place of a new
	// one. The caller closes it. Index tells this cluster's bytes from theirs.
	Shared *wan.Network
	Index  int
	// Name tells this lab from others on the machine. Default: the process ID.
	Name string
	// Binary is the braid that relays and the controller run, such as one from
	// Build. Default: this program.
	Binary string
	// HostCommand returns a host's command line. If it is nil, or returns
	// nothing, the host has an address and a node file but no process.
	HostCommand func(*Cluster, *Node) []string
	// NetworkOnly starts no process at all.
	NetworkOnly bool
	// Configure may change the cluster file before it is written.
	Configure func(*config.Cluster)
	// BeforeStart runs once the nodes have their files, before any has a process.
	BeforeStart func(*Cluster) error
	// Env is added to the environment that nodes inherit.
	Env []string
	// LogDir keeps each node's output. Default: a folder that Close removes.
	LogDir string
}

// Agents is a HostCommand that runs braid agent on every host.
func Agents(c *Cluster, host *Node) []string {
	return []string{c.Binary(), "agent", "--config", host.File}
}

// Cluster is a running lab. Goroutines may share it.
type Cluster struct {
	options Options
	home    *home
	network *wan.Network
	nodes   []*Node
	ports   map[string]bool // taken on loopback
	crashes chan error
	control *http.Server
	open    context.Context // ends when Close begins
	closing context.CancelFunc
}

// Start builds the network, issues certificates and starts every process. It
// does not wait for the nodes to find each other.
func Start(options Options) (_ *Cluster, err error) {
	c := &Cluster{options: options, ports: map[string]bool{}, crashes: make(chan error, 1)}
	c.open, c.closing = context.WithCancel(context.Background())
	defer func() {
		if err != nil {
			c.Close()
		}
	}()
	if options.Binary == "" {
		c.options.Binary, err = os.Executable()
	} else {
		c.options.Binary, err = filepath.Abs(options.Binary)
	}
	if err != nil {
		return nil, fmt.Errorf("find the braid binary: %w", err)
	}
	c.home, err = claimHome(options.Name)
	if err != nil {
		return nil, err
	}
	c.options.LogDir, err = filepath.Abs(cmp.Or(options.LogDir, filepath.Join(c.Dir(), "logs")))
	if err != nil {
		return nil, err
	}
	if err := os.MkdirAll(c.options.LogDir, 0o755); err != nil {
		return nil, fmt.Errorf("make the folder for logs: %w", err)
	}
	c.network = options.Shared
	if c.network == nil {
		c.network, err = wan.New(options.Scenario, options.Network)
	}
	if err != nil {
		return nil, fmt.Errorf("build the network: %w", err)
	}
	if err := c.provision(); err != nil {
		return nil, err
	}
	if options.BeforeStart != nil {
		if err := options.BeforeStart(c); err != nil {
			return nil, err
		}
	}
	for _, node := range c.nodes {
		node.command = c.commandOf(node)
		if err := node.boot(); err != nil {
			return nil, err
		}
	}
	return c, c.serveControl()
}

func (c *Cluster) commandOf(node *Node) []string {
	switch {
	case c.options.NetworkOnly:
		return nil
	case node.Role != pki.Host:
		return []string{c.Binary(), string(node.Role), "--config", node.File}
	case c.options.HostCommand != nil:
		return c.options.HostCommand(c, node)
	}
	return nil
}

// Name returns what Find and $BRAID_LAB call this lab.
func (c *Cluster) Name() string { return filepath.Base(c.Dir()) }

// Dir returns a private folder that Close removes. Its path is short enough
// for Unix sockets.
func (c *Cluster) Dir() string { return c.home.dir }

// Binary returns the path of the braid that the nodes run.
func (c *Cluster) Binary() string { return c.options.Binary }

// Network returns the emulated network, for its clock and its counters.
func (c *Cluster) Network() *wan.Network { return c.network }

// Nodes returns each site's relays and hosts in order, then the controller.
func (c *Cluster) Nodes() []*Node { return c.nodes }

// NodesOf returns a site's nodes that have one role, in order.
func (c *Cluster) NodesOf(site string, role pki.Role) []*Node {
	var nodes []*Node
	for _, node := range c.nodes {
		if node.Site == site && node.Role == role {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

// Crashes reports a process that failed, or was killed by anything but a fault,
// with the end of its log. While one report is unread, later ones are dropped.
func (c *Cluster) Crashes() <-chan error { return c.crashes }

// Close stops every process and removes the network and the lab's folder.
func (c *Cluster) Close() error {
	c.closing()
	var err error
	if c.control != nil {
		err = c.control.Close()
	}
	// Hosts go first, since a job that is closing still needs the relays.
	for _, hosts := range []bool{true, false} {
		var stopping sync.WaitGroup
		for _, node := range c.nodes {
			if (node.Role == pki.Host) == hosts {
				stopping.Go(node.stop)
			}
		}
		stopping.Wait()
	}
	c.removeAnchor()
	if c.network != c.options.Shared {
		err = errors.Join(err, c.network.Close())
	}
	if c.home != nil {
		err = errors.Join(err, c.home.release())
	}
	return err
}

// removeAnchor deletes what a cluster's only relay keeps outside its folder.
func (c *Cluster) removeAnchor() {
	relays := slices.DeleteFunc(slices.Clone(c.nodes), func(n *Node) bool { return n.Role != pki.Relay })
	if len(relays) != 1 {
		return
	}
	if node, err := config.LoadNode(relays[0].File); err == nil {
		_ = os.Remove(runstore.AnchorPath(node.Credentials.UniqueName())) // it may never have started
	}
}
