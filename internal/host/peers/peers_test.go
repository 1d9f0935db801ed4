package peers

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/braid-net/braid/internal/lab/badge"
	"github.com/braid-net/braid/internal/proto/access"
	"github.com/braid-net/braid/internal/proto/keyring"
	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/wire"
)

// post is a Carrier that keeps the signed hellos, and counts the restarts.
type post struct {
	from     *Directory
	hellos   []wire.Packet
	restarts int
}

func (*post) PostHello(time.Time, *Peer, []byte)          {}
func (*post) HelloGap(time.Time, mesh.Site) time.Duration { return 0 }

func (c *post) PostSigned(_ time.Time, p *Peer, incarnation uint64, hello []byte) {
	c.hellos = append(c.hellos, c.from.keys.Sign(p.Host, wire.Packet{From: c.from.incarnation, To: incarnation, Payload: hello}))
}

func (c *post) Adopted(_ time.Time, _ *Peer, restarted bool) {
	if restarted {
		c.restarts++
	}
}

func newProcess(site mesh.Site, seed uint64, born time.Time) *Directory {
	self, random, c := mesh.Host{Site: site}, rand.New(rand.NewPCG(seed, 0)), new(post)
	incarnation := random.Uint64() | 1
	c.from = New(Config{Self: self, Incarnation: incarnation, Keys: keyring.New(badge.Of(self), self, incarnation),
		Access: access.NewClient(site, 2, []uint8{0}, 0), Rand: random, Carrier: c}, born)
	return c.from
}

// meet has one process greet another, and passes hellos until there are none.
func meet(now time.Time, a, b *Directory) {
	a.Greet(now, a.Of(b.self))
	for ; len(a.carrier.(*post).hellos) > 0; a, b = b, a {
		sent := a.carrier.(*post)
		for _, hello := range sent.hellos {
			if _, settled := b.TakeHello(now, b.Of(a.self), hello); settled {
				b.Of(a.self).Hear(now)
			}
		}
		sent.hellos = nil
	}
}

func TestARestartIsToldOnceAndBeginsAnEpoch(t *testing.T) {
	now := time.Unix(1e9, 0)
	judge := newProcess(0, 1, now)
	for restarts := range 3 {
		process := newProcess(1, uint64(2+restarts), now)
		meet(now, process, judge)
		p := judge.Of(process.self)
		if told := judge.carrier.(*post).restarts; p.Incarnation() != process.incarnation || !p.Ready() || told != restarts || int(p.Epoch()) != restarts {
			t.Fatalf("after %d restarts it was told of %d, and the peer is %+v", restarts, told, p)
		}
		now = now.Add(time.Minute)
		judge.Tick(now, time.Minute)
	}
}

func TestOnlyAPeerThatHasLongBeenSilentStalls(t *testing.T) {
	now, p := time.Unix(1e9, 0), new(Peer)
	p.Hear(now)
	for silence, want := range map[time.Duration]bool{stallTime / 2: true, 2 * stallTime: false} {
		p.StallIfSilent(now.Add(silence), now.Add(time.Millisecond))
		if p.Ready() != want {
			t.Errorf("after %v, ready is %v", silence, !want)
		}
	}
}
