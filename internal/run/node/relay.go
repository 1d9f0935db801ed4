// Package node runs a relay or the controller on real sockets and a real clock.
package node

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/braid-net/braid/internal/proto/access"
	"github.com/braid-net/braid/internal/proto/drive"
	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/wire"
	"github.com/braid-net/braid/internal/relay"
	"github.com/braid-net/braid/internal/relay/lane/tcp"
	"github.com/braid-net/braid/internal/relay/lane/udp"
	"github.com/braid-net/braid/internal/sys/config"
	"github.com/braid-net/braid/internal/sys/contact"
	"github.com/braid-net/braid/internal/sys/lan"
	"github.com/braid-net/braid/internal/sys/limit"
	"github.com/braid-net/braid/internal/sys/machine"
	"github.com/braid-net/braid/internal/sys/pki"
	"github.com/braid-net/braid/internal/sys/secure"
)

// drainTime is enough for partners to pair elsewhere, and for lanes to deliver what they hold.
const drainTime = 1500 * time.Millisecond

// Relay is a relay on the network.
type Relay struct {
	node     *config.Node
	site     mesh.Site
	log      *slog.Logger
	book     *contact.Book
	cluster  atomic.Pointer[config.Cluster]
	listener net.Listener
	packets  *udp.Server
	offers   offers
	runs     runs
	driver   *drive.Driver
	core     *relay.Relay // guarded by driver
	duty     duty
	refused  atomic.Uint64
	draining context.Context // ends when the relay begins to drain
	drain    func()
	informed chan struct{} // closed once it has asked its peers for revocations; nil until it runs
	wg       sync.WaitGroup
}

// NewRelay binds a relay's port. The caller must then call Run.
func NewRelay(node *config.Node, log *slog.Logger) (*Relay, error) {
	if node.Role != pki.Relay {
		return nil, fmt.Errorf("%v is not a relay: give a relay's node file", node.Identity)
	}
	r := &Relay{node: node, site: node.SiteID(), log: log, book: contact.NewBook(node, log)}
	var err error
	r.listener, err = secure.Listen(node.Listen)
	if err != nil {
		return nil, cannotBind(node, err)
	}
	r.packets, err = udp.Listen(r.listener.Addr().String())
	if err != nil {
		r.listener.Close()
		return nil, cannotBind(node, err)
	}
	c := node.Cluster
	r.cluster.Store(c)
	r.runs = r.newRuns()
	r.core = relay.New(relay.Config{Site: r.site, ID: uint8(node.ID), Sites: c.Width(), Relays: c.RelayIDs(r.site),
		LaneRate: config.BytesPerSecond(c.LaneMbps), Policies: c.PoliciesFrom(r.site), Uplink: c.UplinkOf(r.site), Desk: r.runs.desk}, time.Now())
	r.core.Revision = c.Revision
	r.runs.desk.SetFile(c.Revision, c.RelaysOfSites())
	r.driver = drive.New(r.core, nil)
	r.draining, r.drain = context.WithCancel(context.Background())
	return r, nil
}

func cannotBind(node *config.Node, err error) error {
	return fmt.Errorf("%v: %w; stop whatever has that port, or correct this relay's addr or listen in the cluster file", node.Identity, err)
}

// Inspect calls f with the relay's state machine locked.
func (r *Relay) Inspect(f func(now time.Time, core *relay.Relay)) {
	r.driver.Do(func(now time.Time) { f(now, r.core) })
}

// Refused returns how many connections and packets came from strangers, or made no sense.
func (r *Relay) Refused() uint64 { return r.refused.Load() + r.packets.Rejected() }

// Run serves until stop ends, then drains and returns.
func (r *Relay) Run(stop context.Context) {
	ctx, cancel := context.WithCancel(context.WithoutCancel(stop))
	defer r.driver.Stop()
	meter := machine.Start()
	defer meter.Stop()
	r.driver.Do(func(time.Time) { r.core.Trace.Meter = meter })
	defer drive.Every(contact.Period, func() {
		r.driver.Do(r.diagnoseDiskLocked)
		r.driver.Do(func(now time.Time) { r.book.Raise(now, &r.core.Findings, r.core.Table(now).Revision()) })
	})()
	defer r.rememberRevocations(ctx)()
	r.informed = make(chan struct{})
	r.node.Asking.Store(true)
	r.wg.Go(func() { r.catchUp(ctx) })
	r.wg.Go(func() { r.connect(ctx) })
	r.wg.Go(func() { r.attendDisk(ctx) })
	stopOffering := r.makeOffers(ctx)
	r.wg.Go(func() { r.accept(ctx) })
	r.wg.Go(func() { r.packets.Run(ctx) })
	r.wg.Go(func() { r.followOwnAddress(ctx) })
	r.log.Info("relay is listening", "node", r.node.Identity.String(), "address", r.listener.Addr().String())

	<-stop.Done()
	r.log.Info("draining")
	r.driver.Do(r.core.Drain)
	r.drain()
	if len(r.cluster.Load().RelayIDs(r.site)) > 1 { // a site's only relay would just keep it silent for longer
		time.Sleep(drainTime)
	}
	stopOffering()
	cancel()
	r.listener.Close()
	r.wg.Wait()
	r.offers.close()
}

// connect keeps the relay attached to its siblings, and paired with each other site of the cluster file, until ctx ends.
func (r *Relay) connect(ctx context.Context) {
	var pairings drive.Crew[farSite]
	defer pairings.Stop()
	pairings.Keep(ctx, r.farSites(), r.pair)
	lan.Run(ctx, r.node, r.book, r.log, lan.Handler{
		Choice:  &r.duty.siblings,
		Writers: r.packets.Writers,
		Attach: func(id uint8, port access.Port) {
			r.driver.Do(func(now time.Time) { r.core.AttachSibling(now, id, port) })
		},
		Receive: func(id uint8, f *wire.Frame) {
			r.driver.Do(func(now time.Time) { r.core.FromSibling(now, id, f) })
		},
		Follow: func(c *config.Cluster) {
			r.driver.Do(func(time.Time) {
				r.core.Widen(c.Width())
				r.core.Reconfigure(c.RelayIDs(r.site), c.PoliciesFrom(r.site), c.UplinkOf(r.site))
				r.core.Revision = c.Revision
				r.runs.desk.SetFile(c.Revision, c.RelaysOfSites())
			})
			r.cluster.Store(c) // only now is there room for those that it lets in
			pairings.Keep(ctx, r.farSites(), r.pair)
		},
	})
}

func (r *Relay) accept(ctx context.Context) {
	var strangers lobby
	for {
		raw, err := limit.Accept(ctx, r.listener.Accept)
		if err != nil {
			return // it is stopping
		}
		leave := strangers.enter(raw)
		r.wg.Go(func() {
			conn, err := secure.Accept(ctx, r.node, raw, r.admit)
			leave()
			if err != nil {
				r.turnedAway(err)
				return
			}
			if conn.Purpose == secure.Compare {
				conn.Close()
				return
			}
			r.book.Note(time.Now(), conn.Peer, nil)
			r.host(ctx, conn)
		})
	}
}

// host takes over a connection that has been admitted.
func (r *Relay) host(ctx context.Context, conn *secure.Conn) {
	if conn.Purpose == secure.Offer {
		r.offers.keep(conn)
		return
	}
	defer conn.CloseWith(ctx)()
	defer conn.CloseWith(r.duty.serving())()
	defer r.expelIfRemoved(conn)()
	r.log.Debug("connection ended", "peer", conn.Peer.String(), "error", r.serve(conn))
}

// expelIfRemoved closes a connection once its peer has left the cluster file.
func (r *Relay) expelIfRemoved(conn *secure.Conn) (stop func()) {
	const period = 5 * time.Second
	return drive.Every(period, func() {
		if !r.cluster.Load().Has(conn.Peer) {
			conn.Close()
		}
	})
}

// turnedAway counts a failed handshake. Only one with a node of the cluster is worth
// an operator's attention; a stranger must not be able to fill the log.
func (r *Relay) turnedAway(err error) {
	r.refused.Add(1)
	if version, ok := errors.AsType[*secure.VersionError](err); ok {
		r.book.Note(time.Now(), version.Peer, err)
	} else if file, ok := errors.AsType[*secure.FileError](err); ok {
		r.book.Note(time.Now(), file.Peer, err)
	} else if clock, ok := errors.AsType[*pki.ClockError](err); ok {
		r.book.Note(time.Now(), clock.Peer, err)
	} else {
		r.log.Debug("refused a connection", "error", err)
	}
}

// admit lets only its own site attach to a relay, and only other sites' relays open lanes.
func (r *Relay) admit(peer pki.Identity, purpose secure.Purpose) error {
	local := peer.Site == r.node.Site
	switch {
	case !r.cluster.Load().Has(peer):
		return secure.ErrUnlisted
	case purpose == secure.Compare && (local || peer.Role == pki.Relay):
		return nil
	case r.duty.standsBy():
		return errStandingBy
	case !r.awaitInformed():
		return errors.New("it has just started, and is asking its peers for revocations")
	case (purpose == secure.Attach || purpose == secure.Watch) && local:
		return nil
	case purpose == secure.Lifeline && local && peer.Role == pki.Host:
		return nil
	case purpose == secure.Claim && local && peer.Role == pki.Host:
		return r.checkVacant(uint16(peer.ID))
	case (purpose == secure.Pair || purpose == secure.Carry || purpose == secure.Offer) && !local && peer.Role == pki.Relay:
		if r.draining.Err() != nil {
			return errors.New("it is draining")
		}
		return nil
	}
	return fmt.Errorf("%v may not open a connection of kind %d here", peer, purpose)
}

func (r *Relay) checkVacant(host uint16) error {
	now := r.driver.Lock()
	defer r.driver.Unlock()
	if r.core.Running(now, host) {
		return secure.ErrTaken
	}
	return nil
}

func (r *Relay) serve(conn *secure.Conn) error {
	if conn.Purpose == secure.Claim {
		return nil // being let in was the answer
	}
	if conn.Purpose == secure.Lifeline {
		if process, ended := lan.AwaitEnd(conn); ended {
			wills := lan.ReadWills(conn)
			r.driver.Do(func(now time.Time) {
				r.core.HostEnded(now, mesh.Ended{Host: uint16(conn.Peer.ID), Process: process})
				for _, will := range wills {
					r.core.KeepWill(now, will)
				}
			})
		}
		return nil
	}
	if conn.Purpose == secure.Attach || conn.Purpose == secure.Watch {
		return r.serveClient(conn)
	}
	from, listed := r.cluster.Load().SiteID(conn.Peer.Site)
	if !listed {
		return errors.New("its site has just been removed")
	}
	deliver := func(f *wire.Frame) {
		r.driver.Do(func(now time.Time) { r.core.FromLane(now, from, f) })
	}
	if conn.Purpose == secure.Carry {
		return tcp.Serve(conn, deliver)
	}
	defer context.AfterFunc(r.draining, func() { conn.Close() })()
	id, remove := r.packets.Add(deliver, stripeKeys(conn)...)
	defer remove()
	defer r.followDefects(from, id)()
	return r.answerCall(conn, id)
}

var clientRoles = map[pki.Role]relay.Role{
	pki.Host: relay.Host, pki.Relay: relay.Sibling, pki.Controller: relay.Controller, pki.Operator: relay.Watcher,
}

func (r *Relay) serveClient(conn *secure.Conn) error {
	port := lan.NewPort(conn)
	port.Writers = r.packets.Writers
	role := clientRoles[conn.Peer.Role]
	if conn.Purpose == secure.Watch {
		role = relay.Watcher
	}
	var client *relay.Client
	r.driver.Do(func(now time.Time) { client = r.core.Attach(now, role, uint16(conn.Peer.ID), port) })
	defer r.driver.Do(func(time.Time) { r.core.Detach(client) })
	return port.Run(func(f *wire.Frame) {
		r.driver.Do(func(now time.Time) { r.core.FromClient(now, client, f) })
	})
}
