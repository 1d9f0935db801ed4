package lan

import (
	"cmp"
	"context"
	"log/slog"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/braid-net/braid/internal/proto/access"
	"github.com/braid-net/braid/internal/proto/drive"
	"github.com/braid-net/braid/internal/proto/mesh"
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

// compareEvery is how often a node asks one of its site's relays for revocations. A connection may last for months, so its handshake is not enough.
const compareEvery = 5 * time.Second

// Handler is the node that Run serves. Its functions are called from many goroutines.
type Handler struct {
	Attach  func(relay uint8, port access.Port) // with a nil port when the connection ends
	Receive func(relay uint8, f *wire.Frame)    // keeps the frame
	// EndBurst and Writers are as in Port, and may be nil.
	EndBurst func(relay uint8, behind bool)
	Writers  *Writers
	Follow   func(*config.Cluster) // takes each new cluster file, before the connections change to suit it
	Watch    bool                  // attach only to look: see secure.Watch
	Dialer   secure.Dialer         // may be nil
	Choice   *Choice               // nil for every relay
	Process  uint32                // a host's, as in mesh.Ended; 0 for a node that holds no lifeline
	Wills    func() []mesh.Will    // what it leaves on those when it ends; may be nil
}

// Dialer keeps a node connected to the relays of its site that it has chosen, but never itself.
type dialer struct {
	node      *config.Node
	handler   Handler
	book      *contact.Book
	lifelines *holder
}

// Run keeps a node connected to the relays of its site that it has chosen, but never to itself, and follows
// its folder (config.Node.Watch). It returns when every connection has ended, after the context has.
func Run(ctx context.Context, node *config.Node, book *contact.Book, log *slog.Logger, h Handler) {
	h.Choice = cmp.Or(h.Choice, new(Choice))
	d := &dialer{node, h, book, &holder{ctx: ctx, process: h.Process, wills: h.Wills, held: map[place]bool{}}}
	defer d.lifelines.running.Wait()
	var connections drive.Crew[uint8]
	defer connections.Stop()
	if !h.Watch {
		defer drive.Go(ctx, d.compareRevocations)()
	}
	connections.Keep(ctx, node.Cluster.RelayIDs(node.SiteID()), d.keepWhileWanted)
	node.Watch(ctx, log, func(c *config.Cluster) {
		h.Follow(c)
		connections.Keep(ctx, c.RelayIDs(node.SiteID()), d.keepWhileWanted)
	})
}

// compareRevocations takes the site's relays in turn, and passes at once over those that do not answer.
func (d *dialer) compareRevocations(ctx context.Context) {
	for turn := rand.N(mesh.MaxRelays); drive.Sleep(ctx, compareEvery) == nil; {
		relays := d.node.Latest().Site(d.node.SiteID()).Relays
		for range relays {
			turn++
			r := relays[turn%len(relays)]
			call := secure.Call{From: d.node, To: pki.Identity{Role: pki.Relay, Site: d.node.Site, ID: r.ID}, Addr: r.LAN, Dialer: d.handler.Dialer}
			if call.To == d.node.Identity {
				continue
			}
			answered, _ := call.CompareRevocations(ctx)
			if answered {
				break
			}
		}
	}
}

func (d *dialer) keepWhileWanted(ctx context.Context, id uint8) {
	relay := pki.Identity{Role: pki.Relay, Site: d.node.Site, ID: int(id)}
	for ctx.Err() == nil && (relay != d.node.Identity || d.handler.Watch) {
		wanted, until := d.handler.Choice.watch(ctx, id)
		if wanted {
			d.keep(until, relay)
		}
		<-until.Done()
	}
}

func (d *dialer) keep(ctx context.Context, relay pki.Identity) {
	call := secure.Call{From: d.node, To: relay, Purpose: secure.Attach, Dialer: d.handler.Dialer}
	if d.handler.Watch {
		call.Purpose = secure.Watch
	}
	for wait := firstRetry; ctx.Err() == nil; wait = min(2*wait, lastRetry) {
		call = d.readdress(call)
		conn, err := call.Dial(ctx)
		if ctx.Err() == nil {
			d.book.Note(time.Now(), relay, err)
		}
		if err == nil {
			wait = firstRetry
			d.serve(ctx, call, conn)
		}
		drive.Sleep(ctx, wait/2+rand.N(wait/2))
	}
}

// readdress gives a call the address that its relay has in the newest cluster file.
func (d *dialer) readdress(call secure.Call) secure.Call {
	if listed, ok := d.node.Latest().Site(d.node.SiteID()).Relay(call.To.ID); ok {
		call.Addr = listed.LAN
	}
	return call
}

// awaitMove returns once the relay answers at a new address, or ctx ends. Its file may have changed long before it is started there.
func (d *dialer) awaitMove(ctx context.Context, call secure.Call) {
	for answered := false; !answered && drive.Sleep(ctx, lastRetry) == nil; {
		if moved := d.readdress(call); moved.Addr != call.Addr {
			answered, _ = moved.CompareRevocations(ctx)
		}
	}
}

func (d *dialer) serve(ctx context.Context, call secure.Call, conn *secure.Conn) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer conn.CloseWith(ctx)()
	defer drive.Go(ctx, func(ctx context.Context) {
		d.awaitMove(ctx, call)
		cancel()
	})()
	if conn.Narrowed > 0 {
		defer drive.Go(ctx, func(ctx context.Context) {
			d.recheck(ctx, call, conn.Narrowed)
			cancel() // to dial again, with full segments
		})()
	}
	if d.handler.Process != 0 {
		defer d.lifelines.detach(placeOf(call))
		d.lifelines.open(ctx, call) // first, so that no host hears of a process whose end could go unseen
		defer drive.Go(ctx, func(ctx context.Context) {
			for drive.Sleep(ctx, lifelineEvery) == nil {
				d.lifelines.open(ctx, call)
			}
		})()
	}
	// TCP would take minutes to give up on a relay that has vanished.
	var heard atomic.Bool
	heard.Store(true) // the first beat may come at once
	defer drive.Every(2*access.Heartbeat, func() {
		if !heard.Swap(false) {
			conn.Close()
		}
	})()
	port, relay := NewPort(conn), uint8(call.To.ID)
	port.Writers = d.handler.Writers
	if d.handler.EndBurst != nil {
		port.EndBurst = func(behind bool) { d.handler.EndBurst(relay, behind) }
	}
	d.handler.Attach(relay, port)
	defer d.handler.Attach(relay, nil)
	_ = port.Run(func(f *wire.Frame) {
		heard.Store(true)
		d.handler.Receive(relay, f)
	}) // if the relay has gone for good, the next dial says so
}
