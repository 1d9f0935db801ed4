package lan

import (
	"context"
	"maps"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/braid-net/braid/internal/proto/access"
	"github.com/braid-net/braid/internal/proto/drive"
	"github.com/braid-net/braid/internal/proto/wire"
	"github.com/braid-net/braid/internal/sys/config"
	"github.com/braid-net/braid/internal/sys/contact"
	"github.com/braid-net/braid/internal/sys/pki"
	"github.com/braid-net/braid/internal/sys/secure"
)

// Waits between attempts to reach a relay.
const (
	firstRetry = 50 * time.Millisecond
	lastRetry  = time.Second
)

// Handler is the node that a Dialer serves. Its functions are called from many goroutines.
type Handler struct {
	Attach  func(relay uint8, port access.Port) // with a nil port when the connection ends
	Receive func(relay uint8, f *wire.Frame)    // keeps the frame
	Watch   bool                                // attach only to look: see secure.Watch
	Dialer  secure.Dialer                       // may be nil
	Choice  *Choice                             // nil for every relay
}

// Dialer keeps a node connected to the relays of its site that it has chosen, but never itself.
type Dialer struct {
	node    *config.Node
	handler Handler
	book    *contact.Book
	ctx     context.Context
	running map[config.Relay]func() // stops one, and waits for it
	wg      sync.WaitGroup
}

// Dial starts connecting to the relays of node.Cluster, until ctx ends.
func Dial(ctx context.Context, node *config.Node, book *contact.Book, h Handler) *Dialer {
	if h.Choice == nil {
		h.Choice = new(Choice)
	}
	d := &Dialer{node: node, handler: h, book: book, ctx: ctx, running: make(map[config.Relay]func())}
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
		if d.running[r] != nil || (id == d.node.Identity && !d.handler.Watch) {
			continue
		}
		ctx, cancel := context.WithCancel(d.ctx)
		done := make(chan struct{})
		d.running[r] = func() { cancel(); <-done }
		d.wg.Go(func() {
			defer close(done)
			d.keepWhileWanted(ctx, id, r.LAN)
		})
	}
}

// Wait returns when every connection has ended, after the context has.
func (d *Dialer) Wait() { d.wg.Wait() }

func (d *Dialer) keepWhileWanted(ctx context.Context, relay pki.Identity, addr string) {
	for ctx.Err() == nil {
		wanted, until := d.handler.Choice.watch(ctx, uint8(relay.ID))
		if wanted {
			d.keep(until, relay, addr)
		}
		<-until.Done()
	}
}

func (d *Dialer) keep(ctx context.Context, relay pki.Identity, addr string) {
	call := secure.Call{From: d.node, To: relay, Addr: addr, Purpose: secure.Attach, Dialer: d.handler.Dialer}
	if d.handler.Watch {
		call.Purpose = secure.Watch
	}
	for wait := firstRetry; ctx.Err() == nil; wait = min(2*wait, lastRetry) {
		conn, err := call.Dial(ctx)
		if ctx.Err() == nil {
			d.book.Note(time.Now(), relay, err)
		}
		if err == nil {
			wait = firstRetry
			d.serve(ctx, call, conn)
		}
		select {
		case <-ctx.Done():
		case <-time.After(wait/2 + rand.N(wait/2)):
		}
	}
}

func (d *Dialer) serve(ctx context.Context, call secure.Call, conn *secure.Conn) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer conn.Guard(ctx, d.node.Credentials)()
	if conn.Narrowed > 0 {
		d.wg.Go(func() {
			d.recheck(ctx, call)
			cancel() // to dial again, with full segments
		})
	}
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
			case <-drive.Beat(2 * access.Heartbeat):
				if !heard.Swap(false) {
					conn.Close()
				}
			}
		}
	}()
	port, relay := NewPort(conn), uint8(call.To.ID)
	d.handler.Attach(relay, port)
	defer d.handler.Attach(relay, nil)
	_ = port.Run(func(f *wire.Frame) {
		heard.Store(true)
		d.handler.Receive(relay, f)
	}) // if the relay has gone for good, the next dial says so
}
