package lan

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/braid-net/braid/internal/config"
	"github.com/braid-net/braid/internal/drive"
	"github.com/braid-net/braid/internal/pki"
	"github.com/braid-net/braid/internal/secure"
	"github.com/braid-net/braid/internal/uplink"
	"github.com/braid-net/braid/internal/wire"
)

// Waits between attempts to reach a relay.
const (
	firstRetry = 50 * time.Millisecond
	lastRetry  = time.Second
)

// Handler is the node that a Dialer serves. Its functions are called from many goroutines.
type Handler struct {
	Attach  func(relay uint8, port uplink.Port) // with a nil port when the connection ends
	Receive func(relay uint8, f *wire.Frame)    // keeps the frame
	// Watch, if set, attaches through it and only to look: see secure.Watch.
	Watch secure.Dialer
}

// Dialer keeps a node connected to every relay of its site but itself.
type Dialer struct {
	node    *config.Node
	handler Handler
	log     *slog.Logger
	ctx     context.Context
	running map[config.Relay]func() // stops one, and waits for it
	wg      sync.WaitGroup
}

// Dial starts connecting to the relays of node.Cluster, until ctx ends.
func Dial(ctx context.Context, node *config.Node, log *slog.Logger, h Handler) *Dialer {
	d := &Dialer{node: node, handler: h, log: log, ctx: ctx, running: make(map[config.Relay]func())}
	d.Follow(node.Cluster)
	return d
}

// Follow changes to the relays of a new cluster file. Calls must not overlap.
func (d *Dialer) Follow(c *config.Cluster) {
	site, _ := c.SiteID(d.node.Site)
	unwanted := maps.Clone(d.running)
	for _, r := range c.Site(site).Relays {
		delete(unwanted, r)
	}
	for r, stop := range unwanted {
		stop()
		delete(d.running, r)
	}
	for _, r := range c.Site(site).Relays {
		id := pki.Identity{Role: pki.Relay, Site: d.node.Site, ID: r.ID}
		if d.running[r] != nil || id == d.node.Identity && d.handler.Watch == nil {
			continue
		}
		ctx, cancel := context.WithCancel(d.ctx)
		done := make(chan struct{})
		d.running[r] = func() { cancel(); <-done }
		d.wg.Go(func() {
			defer close(done)
			d.keep(ctx, id, r.LAN)
		})
	}
}

// Wait returns when every connection has ended, after the context has.
func (d *Dialer) Wait() { d.wg.Wait() }

func (d *Dialer) keep(ctx context.Context, relay pki.Identity, addr string) {
	warned := false
	for wait := firstRetry; ctx.Err() == nil; wait = min(2*wait, lastRetry) {
		conn, err := d.dial(ctx, relay, addr)
		if err == nil {
			wait, warned = firstRetry, false
			err = d.serve(ctx, uint8(relay.ID), conn)
		}
		_, mismatch := errors.AsType[*secure.VersionError](err)
		if (wait == lastRetry || mismatch) && !warned && ctx.Err() == nil {
			warned = true
			d.log.Warn("cannot reach a relay of this site; still trying", "relay", relay.String(), "error", err)
		}
		select {
		case <-ctx.Done():
		case <-time.After(wait/2 + rand.N(wait/2)):
		}
	}
}

func (d *Dialer) dial(ctx context.Context, relay pki.Identity, addr string) (*secure.Conn, error) {
	if d.handler.Watch != nil {
		return secure.DialWith(ctx, d.handler.Watch, d.node.Credentials, addr, relay, secure.Watch)
	}
	return secure.Dial(ctx, d.node.Credentials, addr, relay, secure.Attach)
}

func (d *Dialer) serve(ctx context.Context, relay uint8, conn *secure.Conn) error {
	defer conn.Guard(ctx, d.node.Credentials)()
	// TCP would take minutes to give up on a relay that has vanished.
	var heard atomic.Bool
	heard.Store(true) // the first beat may come at once
	stop := make(chan struct{})
	defer close(stop)
	go func() {
		for {
			select {
			case <-stop:
				return
			case <-drive.Beat(2 * uplink.Heartbeat):
				if !heard.Swap(false) {
					conn.Close()
				}
			}
		}
	}()
	port := NewPort(conn)
	d.handler.Attach(relay, port)
	defer d.handler.Attach(relay, nil)
	return port.Run(func(f *wire.Frame) {
		heard.Store(true)
		d.handler.Receive(relay, f)
	})
}
