package node

import (
	"context"
	"errors"
	"net"
	"sync"
	"time"

	"github.com/braid-net/braid/internal/proto/drive"
	"github.com/braid-net/braid/internal/proto/wire"
	"github.com/braid-net/braid/internal/relay/lane/udp"
	"github.com/braid-net/braid/internal/sys/pki"
	"github.com/braid-net/braid/internal/sys/secure"
)

// A relay that only dials out cannot be called. So it keeps one idle connection, an offer, with each far relay
// that can. That one takes the offer where it would have dialled, and says its purpose. From then on it is as if it had dialled.

// offers holds the offers that a relay has been made.
type offers struct {
	byPeer sync.Map
	paired sync.Map // by peer, the *secure.Conn of the offer that is now a call
}

func (o *offers) of(peer pki.Identity) chan *secure.Conn {
	held, _ := o.byPeer.LoadOrStore(peer, make(chan *secure.Conn, 1))
	return held.(chan *secure.Conn)
}

// keep takes over an offer. Its relay has given up any earlier one.
//
// If that relay has two processes, the one with the newer cluster file gets the lane. The other may never learn that it has been moved.
func (o *offers) keep(conn *secure.Conn) {
	held, _ := o.paired.Load(conn.Peer)
	switch call, _ := held.(*secure.Conn); {
	case call == nil || call.PeerProcess == conn.PeerProcess:
	case conn.PeerRevision < call.PeerRevision:
		conn.Close()
		return
	case conn.PeerRevision > call.PeerRevision:
		defer call.Close()
	}
	for held := o.of(conn.Peer); ; {
		select {
		case held <- conn:
			return
		default:
			discard(held)
		}
	}
}

func discard(held chan *secure.Conn) {
	select {
	case conn := <-held:
		conn.Close()
	default:
	}
}

func (o *offers) close() {
	for _, held := range o.byPeer.Range {
		discard(held.(chan *secure.Conn))
	}
}

func (o *offers) discardFrom(site string) {
	for peer, held := range o.byPeer.Range {
		if peer.(pki.Identity).Site == site {
			discard(held.(chan *secure.Conn))
		}
	}
}

func (o *offers) take(ctx context.Context, peer pki.Identity, purpose secure.Purpose) (*secure.Conn, error) {
	select {
	case conn := <-o.of(peer):
		_, _ = conn.Write([]byte{byte(purpose)}) // if this fails, so does the next use
		conn.Purpose = purpose
		return conn, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// makeOffers keeps up a relay's offers while the cluster file says that it only dials out, until stop is called.
func (r *Relay) makeOffers(ctx context.Context) (stop func()) {
	// A relay's old process may hang with an offer, whose keep-alives its kernel answers. That must not keep one from its new address.
	type place struct {
		peer pki.Identity
		addr string
	}
	var offering sync.Map
	return drive.Every(time.Second, func() {
		c := r.cluster.Load()
		if !c.DialsOut(r.node.Identity) || r.draining.Err() != nil || r.duty.standsBy() {
			return
		}
		for _, site := range c.Sites {
			for _, far := range site.Relays {
				if site.Name == r.node.Site || far.DialsOut() {
					continue
				}
				peer := pki.Identity{Role: pki.Relay, Site: site.Name, ID: far.ID}
				at := place{peer, far.Addr}
				if _, busy := offering.LoadOrStore(at, true); !busy {
					r.wg.Go(func() {
						defer offering.Delete(at)
						for r.offer(ctx, peer, far.Addr) == nil {
						}
					})
				}
			}
		}
	})
}

// lookUpEvery is how often an offer checks that its relay's name has not moved.
const lookUpEvery = 10 * time.Second

// offer makes one offer, and returns once it has been taken.
func (r *Relay) offer(ctx context.Context, peer pki.Identity, addr string) error {
	conn, err := r.dial(ctx, peer, addr, secure.Offer)
	if err != nil {
		return err
	}
	// Nothing else would tell that the far relay has lost the offer, as it does with its power.
	probeOften(conn)
	stop := context.AfterFunc(ctx, func() { conn.Close() })
	release := context.AfterFunc(r.duty.serving(), func() { conn.Close() })
	unwatch := drive.Go(ctx, func(ctx context.Context) {
		for drive.Sleep(ctx, lookUpEvery) == nil {
			if secure.Left(ctx, addr, addrOf(conn.Socket().RemoteAddr()).Addr()) {
				conn.Close()
			}
		}
	})
	purpose, err := conn.ReadByte()
	unwatch()
	stop()
	release()
	conn.Purpose = secure.Purpose(purpose)
	err = errors.Join(err, r.admit(peer, conn.Purpose))
	if err != nil {
		conn.Close()
		return err
	}
	_ = conn.Socket().(*net.TCPConn).SetKeepAliveConfig(net.KeepAliveConfig{Enable: true})
	r.wg.Go(func() { r.host(ctx, conn) })
	return nil
}

// probeOften makes an idle connection end within ten seconds of its far end's vanishing.
func probeOften(conn *secure.Conn) {
	_ = conn.Socket().(*net.TCPConn).SetKeepAliveConfig(net.KeepAliveConfig{Enable: true, Idle: 2 * time.Second, Interval: time.Second, Count: 8})
}

// askForKnocks has the far relay open the way for a UDP lane, for as long as the call lasts.
func (c *call) askForKnocks(l *udp.Lane) {
	id, remove := c.relay.packets.AwaitKnocks(l, addrOf(c.conn.Socket().LocalAddr()).Addr(), keys(c.conn, knockLabel))
	context.AfterFunc(c.ctx, remove)
	_, _ = c.conn.Write(wire.Append(nil, greeting{laneID: id})) // if this fails, the call ends
}

// knockIfAsked is the other end of that. It returns when the caller has gone.
func (r *Relay) knockIfAsked(conn *secure.Conn, laneID uint32) error {
	asked, err := readGreeting(conn)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	r.wg.Go(func() {
		r.packets.Knock(ctx, laneID, conn.Source, addrOf(conn.Socket().RemoteAddr()), asked.laneID, keys(conn, knockLabel))
	})
	_, err = conn.ReadByte()
	return err
}
