package node

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/braid-net/braid/internal/config"
	"github.com/braid-net/braid/internal/lane"
	"github.com/braid-net/braid/internal/lane/tcp"
	"github.com/braid-net/braid/internal/lane/udp"
	"github.com/braid-net/braid/internal/mesh"
	"github.com/braid-net/braid/internal/pki"
	"github.com/braid-net/braid/internal/relay"
	"github.com/braid-net/braid/internal/secure"
	"github.com/braid-net/braid/internal/wire"
)

// pairing keeps a relay's lane to one site going, with whichever relay there answers.
// It is the lane's source: the relay's outlet, behind the relay's lock.
type pairing struct {
	relay  *Relay
	to     mesh.Site
	outlet *relay.Outlet
	up     atomic.Bool
}

// partner is a far relay that has answered.
type partner struct {
	config.Relay
	conn     *secure.Conn
	laneID   uint32      // for UDP packets
	secluded atomic.Bool // see relay.Relay.Secluded
}

func newPairing(r *Relay, to mesh.Site) *pairing {
	return &pairing{relay: r, to: to, outlet: r.core.Outlet(to)}
}

func (p *pairing) Next(_ time.Time, controlOnly bool) *wire.Frame {
	now := p.relay.driver.Lock()
	defer p.relay.driver.Unlock()
	return p.outlet.Next(now, controlOnly)
}

func (p *pairing) Return(_ time.Time, f *wire.Frame) {
	p.relay.driver.Do(func(now time.Time) { p.outlet.Return(now, f) })
}

func (p *pairing) Report(_ time.Time, s lane.State) lane.Advice {
	p.up.Store(s.Up)
	now := p.relay.driver.Lock()
	defer p.relay.driver.Unlock()
	return p.outlet.Report(now, s)
}

func (p *pairing) run(ctx context.Context) {
	var next *partner
	for wait := lane.DialStagger; ctx.Err() == nil; {
		if next == nil {
			next = p.find(ctx, p.candidates(), true)
		}
		if next == nil {
			pause(ctx, wait)
			wait = min(2*wait, lane.HeadStart)
			continue
		}
		wait, next = lane.DialStagger, p.use(ctx, next)
	}
}

func pause(ctx context.Context, d time.Duration) {
	select {
	case <-ctx.Done():
	case <-time.After(d):
	}
}

// candidates lists the far site's relays, this relay's own partner first: the
// one as far down its list as this relay is down its own.
func (p *pairing) candidates() []config.Relay {
	c := p.relay.cluster.Load()
	own, far := c.RelayIDs(p.relay.site), slices.Clone(c.Sites[p.to].Relays)
	if len(far) == 0 {
		return nil
	}
	slices.SortFunc(far, func(a, b config.Relay) int { return a.ID - b.ID })
	slices.Sort(own)
	place := max(slices.Index(own, uint8(p.relay.node.ID)), 0)
	first := place * len(far) / max(len(own), 1)
	return slices.Concat(far[first:], far[:first])
}

func (p *pairing) dial(ctx context.Context, to config.Relay, purpose secure.Purpose) (*secure.Conn, error) {
	want := pki.Identity{Role: pki.Relay, Site: p.relay.node.Cluster.Sites[p.to].Name, ID: to.ID}
	return secure.Dial(ctx, p.relay.node.Credentials, to.Addr, want, purpose)
}

// greet calls a relay, which answers with the lane's ID and whether it is secluded.
// After that it sends one byte whenever the latter changes.
func (p *pairing) greet(ctx context.Context, to config.Relay) (*partner, error) {
	ctx, cancel := context.WithTimeout(ctx, secure.HandshakeTime)
	defer cancel()
	conn, err := p.dial(ctx, to, secure.Pair)
	if err != nil {
		return nil, err
	}
	keep := context.AfterFunc(ctx, func() { conn.Close() })
	var answer [5]byte
	if _, err := io.ReadFull(conn, answer[:]); !keep() || err != nil {
		conn.Close()
		return nil, cmp.Or(err, ctx.Err())
	}
	with := &partner{Relay: to, conn: conn, laneID: binary.BigEndian.Uint32(answer[:]) & udp.MaxLaneID}
	with.secluded.Store(answer[4] != 0)
	return with, nil
}

// find returns the first of the candidates to answer, or nil if none does.
func (p *pairing) find(ctx context.Context, candidates []config.Relay, secludedToo bool) *partner {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var found atomic.Pointer[partner]
	var dials sync.WaitGroup
	for i, c := range candidates {
		failed, fail := context.WithCancel(ctx)
		dials.Go(func() {
			defer fail()
			with, err := p.greet(ctx, c)
			if _, mismatch := errors.AsType[*secure.VersionError](err); mismatch {
				p.relay.log.Error("cannot open a lane", "error", err)
			}
			if err == nil && (with.secluded.Load() && !secludedToo || !found.CompareAndSwap(nil, with)) {
				with.conn.Close()
			} else if err == nil {
				cancel()
			}
		})
		if i == 0 {
			pause(failed, lane.HeadStart)
		} else {
			pause(failed, lane.DialStagger)
		}
		if ctx.Err() != nil {
			break
		}
	}
	dials.Wait()
	return found.Load()
}

// use runs a lane to a partner until it fails, or a better partner answers, which it returns.
func (p *pairing) use(parent context.Context, with *partner) (better *partner) {
	ctx, cancel := context.WithCancel(parent)
	var wg sync.WaitGroup
	defer wg.Wait()
	defer with.conn.Guard(ctx, p.relay.node.Credentials)()
	defer cancel()
	p.relay.log.Debug("paired", "partner", with.conn.Peer.String())

	l, err := p.open(with)
	if err != nil {
		p.relay.log.Debug("cannot open a lane", "partner", with.conn.Peer.String(), "error", err)
		pause(ctx, lane.DialStagger)
		return nil
	}
	p.relay.driver.Do(func(time.Time) { p.outlet.OnReady(l.Wake) })
	wg.Go(func() { l.Run(ctx) })
	wg.Go(func() {
		defer cancel()
		for { // until the partner dies or drains
			secluded, err := with.conn.ReadByte()
			if err != nil {
				return
			}
			with.secluded.Store(secluded != 0)
		}
	})
	wg.Go(func() {
		for ctx.Err() == nil {
			pause(ctx, lane.ReturnEvery)
			if better = p.improve(ctx, with); better != nil {
				cancel()
			}
		}
	})
	for wasUp := time.Now(); ctx.Err() == nil && time.Since(wasUp) < lane.GiveUpTime; pause(ctx, lane.CheckEvery) {
		if p.up.Load() {
			wasUp = time.Now()
		}
	}
	cancel()
	wg.Wait()
	if better != nil && parent.Err() != nil {
		better.conn.Close()
	}
	return better
}

// improve returns a partner to move to, or nil. A secluded one is left for the
// next that answers; should all be secluded, each gets its turn.
func (p *pairing) improve(ctx context.Context, with *partner) *partner {
	all := p.candidates()
	switch i := slices.Index(all, with.Relay); {
	case i >= 0 && with.secluded.Load():
		return p.find(ctx, slices.Concat(all[i+1:], all[:i]), true)
	case i != 0 && len(all) > 0:
		return p.find(ctx, all[:1], false)
	}
	return nil
}

// open returns a lane to a partner.
func (p *pairing) open(with *partner) (lane.Lane, error) {
	overTCP := func(source lane.Source) lane.Lane {
		return tcp.New(source, func(ctx context.Context) (*secure.Conn, error) { return p.dial(ctx, with.Relay, secure.Carry) })
	}
	if p.relay.cluster.Load().Lanes == config.LanesTCP {
		return overTCP(p), nil
	}
	return lane.NewFallback(p, func(source lane.Source) (lane.Lane, error) {
		addr := with.conn.Socket().RemoteAddr().(*net.TCPAddr)
		return udp.Dial(net.UDPAddrFromAddrPort(addr.AddrPort()), with.laneID, laneKeys(with.conn), source)
	}, overTCP)
}

// laneKeys derives a UDP lane's keys from the connection that paired its relays.
func laneKeys(conn *secure.Conn) udp.Keys {
	return func(acks bool, epoch uint32) []byte {
		key, err := conn.Key("EXPORTER-braid-udp-lane", binary.BigEndian.AppendUint32(wire.AppendBool(nil, acks), epoch), udp.KeySize)
		if err != nil {
			panic("exporting a key from TLS 1.3: " + err.Error())
		}
		return key
	}
}
