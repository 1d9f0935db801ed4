package lab

import (
	"context"
	"errors"
	"net"
	"time"

	"github.com/braid-net/braid/internal/lab/cluster"
	"github.com/braid-net/braid/internal/ops/watch"
	"github.com/braid-net/braid/internal/sys/pki"
)

// IdleOptions describes a lab that runs no work of its own.
type IdleOptions struct {
	Setup
	Agents      bool // run braid agent on every host
	NetworkOnly bool // run no relays and no controller either
}

// Idle keeps a cluster up for other programs until ctx ends or a node crashes.
// It prints a line that ends in "is ready" once they can use it, and starts the
// traces' clock then. The program must have called wan.Enter.
func Idle(ctx context.Context, options IdleOptions) (err error) {
	sc, err := options.load()
	if err != nil {
		return err
	}
	clusterOptions := options.clusterOptions(sc)
	clusterOptions.NetworkOnly = options.NetworkOnly
	if options.Agents {
		clusterOptions.HostCommand = cluster.Agents
	}
	c, err := cluster.Start(clusterOptions)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, c.Close()) }()
	display := newDisplay(options.Output)
	display.header(newReport(sc, &Options{Setup: options.Setup}, c.Network().Unshaped()), c.Name())
	if !options.NetworkOnly {
		stopPage, err := servePage(c, options.Page, new(watch.Observer), display)
		if err != nil {
			return err
		}
		defer stopPage()
	}

	for poll := time.After(0); ; {
		select {
		case <-ctx.Done():
			return nil
		case crash := <-c.Crashes():
			return crash
		case <-poll:
			if options.Agents && !agentsListen(c) {
				poll = time.After(20 * time.Millisecond)
				continue
			}
			if !sleepUntil(ctx, c.Network().CrowdedAt()) {
				return nil
			}
			c.Network().StartClock(time.Now())
			display.line("try: braid lab exec --lab %s %s -- COMMAND", c.Name(), sc.Sites[0].Name)
			display.line("lab %s is ready", c.Name())
		}
	}
}

func agentsListen(c *cluster.Cluster) bool {
	for _, node := range c.Nodes() {
		if node.Role != pki.Host {
			continue
		}
		conn, err := net.Dial("unixpacket", node.AgentSocket())
		if err != nil {
			return false
		}
		conn.Close()
	}
	return true
}
