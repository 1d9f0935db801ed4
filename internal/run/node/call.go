package node

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"net/netip"
	"runtime"
	"strconv"
	"sync"
	"time"

	"github.com/braid-net/braid/internal/proto/drive"
	"github.com/braid-net/braid/internal/proto/wire"
	"github.com/braid-net/braid/internal/relay/lane"
	"github.com/braid-net/braid/internal/relay/lane/tcp"
	"github.com/braid-net/braid/internal/relay/lane/udp"
	"github.com/braid-net/braid/internal/relay/partner"
	"github.com/braid-net/braid/internal/sys/config"
	"github.com/braid-net/braid/internal/sys/pki"
	"github.com/braid-net/braid/internal/sys/secure"
)

// Both ends of the connection that pairs two relays. The one that is called
// sends a greeting, and another whenever that changes.
type greeting struct {
	laneID uint32
	alone  bool
}

const maxGreeting = 1 << 10

// Valid implements wire.Limited.
func (g greeting) Valid() bool { return g.laneID <= udp.MaxLaneID }

func readGreeting(from io.Reader) (greeting, error) { return wire.Receive[greeting](from, maxGreeting) }

// call is a partner.Call on a real connection.
type call struct {
	*pairing
	with     config.Relay
	ctx      context.Context // ends with HangUp
	cancel   context.CancelFunc
	carrying sync.WaitGroup

	// These are set before the search hears the greeting.
	conn      *secure.Conn
	laneID    uint32        // for UDP packets
	handshake time.Duration // how long one takes
}

// run passes on what the far relay says, until it dies or drains.
func (c *call) run() {
	defer c.tell(news{call: c, ended: true})
	heard, err := c.greet()
	if err != nil {
		return
	}
	defer c.conn.CloseWith(c.ctx)()
	if c.with.DialsOut() {
		c.relay.offers.paired.Store(c.conn.Peer, c.conn)
		defer c.relay.offers.paired.CompareAndDelete(c.conn.Peer, c.conn)
	}
	for ; err == nil; heard, err = readGreeting(c.conn) {
		c.tell(news{call: c, alone: heard.alone})
	}
}

func (c *call) tell(n news) {
	select {
	case c.news <- n:
	case <-c.ctx.Done():
	}
}

func (c *call) dial(ctx context.Context, purpose secure.Purpose) (*secure.Conn, error) {
	want := pki.Identity{Role: pki.Relay, Site: c.name, ID: c.with.ID}
	if c.with.DialsOut() {
		ctx, cancel := context.WithTimeout(ctx, secure.HandshakeTime)
		defer cancel()
		return c.relay.offers.take(ctx, want, purpose)
	}
	return c.relay.dial(ctx, want, c.with.Addr, purpose)
}

func (r *Relay) dial(ctx context.Context, want pki.Identity, addr string, purpose secure.Purpose) (*secure.Conn, error) {
	conn, err := secure.Call{From: r.node, To: want, Addr: addr, Purpose: purpose}.Dial(ctx)
	if !errors.Is(ctx.Err(), context.Canceled) {
		r.book.Note(time.Now(), want, err)
	}
	return conn, err
}

func (c *call) greet() (greeting, error) {
	began := time.Now()
	conn, err := c.dial(c.ctx, secure.Pair)
	if err != nil {
		return greeting{}, err
	}
	ctx, cancel := context.WithTimeout(c.ctx, secure.HandshakeLimit(conn.RoundTrip()))
	defer cancel()
	keep := context.AfterFunc(ctx, func() { conn.Close() })
	first, err := readGreeting(conn)
	kept := keep()
	if !kept || err != nil {
		conn.Close()
		return greeting{}, cmp.Or(err, ctx.Err())
	}
	c.conn, c.laneID = conn, first.laneID
	c.handshake = max(time.Since(began), 3*conn.RoundTrip()) // an offer's was made beforehand
	return first, nil
}

// answerCall is the far end of a call, until the caller goes.
func (r *Relay) answerCall(conn *secure.Conn, laneID uint32) error {
	gone := make(chan error, 1)
	go func() { gone <- r.knockIfAsked(conn, laneID) }()
	var greeter partner.Greeter
	for {
		var alone bool
		r.driver.Do(func(now time.Time) { alone = r.core.Alone(now) })
		if greeter.Update(alone) {
			if _, err := conn.Write(wire.Append(nil, greeting{laneID, alone})); err != nil {
				conn.Close()
			}
		}
		select {
		case err := <-gone:
			return err
		case <-drive.Beat(partner.CheckEvery):
		}
	}
}

func (c *call) OpenLane() {
	l := c.newLane()
	c.relay.log.Debug("paired", "partner", c.conn.Peer.String())
	c.relay.driver.Do(func(time.Time) {
		c.outlet.Paired(uint8(c.with.ID))
		c.outlet.Allow(c.Grace())
		c.outlet.OnReady(l.Wake)
	})
	c.carrying.Go(func() { l.Run(c.ctx) })
}

func (c *call) Grace() time.Duration { return partner.GraceAfter(c.handshake) }

func (c *call) LaneUp() bool { return c.up.Load() }

func (c *call) HangUp() {
	c.cancel()
	c.carrying.Wait()
}

// dialLane opens one of a TCP lane's connections. A lane is never split between two processes of the far relay.
func (c *call) dialLane(ctx context.Context) (*secure.Conn, error) {
	conn, err := c.dial(ctx, secure.Carry)
	if err == nil && conn.PeerProcess != c.conn.PeerProcess {
		conn.Close()
		c.conn.Close() // to pair again, with whichever answers now
		return nil, secure.ErrOtherProcess
	}
	if err == nil && endsOf(conn) != endsOf(c.conn) {
		probeOften(c.conn) // UDP keeps to the pairing's addresses, so if one has gone the two must pair again
	}
	return conn, err
}

func endsOf(conn *secure.Conn) [2]netip.Addr {
	return [2]netip.Addr{addrOf(conn.Socket().LocalAddr()).Addr(), addrOf(conn.Socket().RemoteAddr()).Addr()}
}

func (c *call) newLane() lane.Lane {
	overTCP := func(source lane.Source) lane.Lane { return tcp.New(source, c.dialLane) }
	if c.relay.cluster.Load().Lanes == config.LanesTCP {
		return overTCP(c.pairing)
	}
	var preferred *udp.Lane
	fallback := lane.NewFallback(c.pairing, func(source lane.Source) lane.Lane {
		return lane.NewStripes(source, c.mostStripes(), func(stripe int, source lane.Source) lane.Lane {
			l := c.newStripe(stripe, source)
			if stripe == 0 {
				preferred = l
			}
			return l
		})
	}, overTCP)
	c.carrying.Go(func() {
		defer c.followFallbacks(fallback, preferred)()
		<-c.ctx.Done()
	})
	return fallback
}

// mostStripes leaves cores for the LAN. A firewall that lets in only answers to knocks has room for one.
func (c *call) mostStripes() int {
	if c.with.DialsOut() {
		return 1
	}
	return runtime.NumCPU() / 2
}

func (c *call) newStripe(stripe int, source lane.Source) *udp.Lane {
	l := udp.NewLane(c.conn.PathMTU(), c.laneID+uint32(stripe), stripeKeys(c.conn)[stripe], source)
	if c.with.DialsOut() {
		c.askForKnocks(l)
	} else {
		l.SendFrom(c.conn.Source)
		l.Aim(addrOf(c.conn.Socket().RemoteAddr()))
	}
	return l
}

func addrOf(a net.Addr) netip.AddrPort { return a.(*net.TCPAddr).AddrPort() }

const laneLabel, knockLabel = "EXPORTER-braid-udp-lane", "EXPORTER-braid-udp-knock"

// stripeKeys gives each stripe keys of its own, since all number their packets from 1.
func stripeKeys(conn *secure.Conn) (all []udp.Keys) {
	for stripe := range lane.MaxStripes {
		all = append(all, keys(conn, laneLabel+"-"+strconv.Itoa(stripe)))
	}
	return all
}

// keys derives a UDP lane's keys, or its knocks', from the connection that paired its relays.
func keys(conn *secure.Conn, label string) udp.Keys {
	return func(acks bool, epoch uint32) []byte {
		key, err := conn.Key(label, binary.BigEndian.AppendUint32(wire.AppendBool(nil, acks), epoch), udp.KeySize)
		if err != nil {
			panic("exporting a key from TLS 1.3: " + err.Error())
		}
		return key
	}
}
