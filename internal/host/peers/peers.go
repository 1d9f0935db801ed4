// Package peers decides which process answers for each host. Two endpoints learn each other's incarnation, and agree
// their keys, by hellos (peer.go). Of two live processes of one host every peer believes the same, and the other is told to
// stop (fence.go, birth.go, leaps.go). What relays have seen of a host's process is in ended.go.
//
// A Directory is a state machine, and not safe for concurrent use.
package peers

import (
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/braid-net/braid/internal/proto/access"
	"github.com/braid-net/braid/internal/proto/keyring"
	"github.com/braid-net/braid/internal/proto/mesh"
)

// Carrier sends a Directory's hellos, once and with no promise, and hears what they have shown.
type Carrier interface {
	// PostHello seals one for the believed process.
	PostHello(now time.Time, p *Peer, hello []byte)
	// PostSigned signs one for an incarnation, which may be wire.Everyone.
	PostSigned(now time.Time, p *Peer, incarnation uint64, hello []byte)
	// HelloGap returns how long the way to a site takes to afford one.
	HelloGap(now time.Time, to mesh.Site) time.Duration
	// Adopted says that an incarnation is now believed, and whether another was before.
	Adopted(now time.Time, p *Peer, restarted bool)
}

// Config is what a Directory is told.
type Config struct {
	Self        mesh.Host
	Incarnation uint64 // as Keys has it
	Keys        *keyring.Ring
	Access      *access.Client
	Rand        *rand.Rand
	Carrier     Carrier
}

// Directory is what one process knows of its peers' processes, and of its own life.
type Directory struct {
	self        mesh.Host
	incarnation uint64
	keys        *keyring.Ring
	access      *access.Client
	rand        *rand.Rand
	carrier     Carrier
	peers       map[mesh.Host]*Peer

	born         time.Time
	awake        time.Duration // see lifetime
	awakeAtFirst time.Duration // when the first bulletin came
	leaps        leaps
	replaced     bool
	onReplaced   []func(time.Time)
}

// New returns the directory of a process that has just begun.
func New(cfg Config, now time.Time) *Directory {
	return &Directory{self: cfg.Self, incarnation: cfg.Incarnation, keys: cfg.Keys, access: cfg.Access, rand: cfg.Rand, carrier: cfg.Carrier,
		peers: make(map[mesh.Host]*Peer), born: now}
}

// Of finds or adds a peer.
func (d *Directory) Of(h mesh.Host) *Peer {
	p := d.peers[h]
	if p == nil {
		p = &Peer{Host: h, challenge: d.rand.Uint64() | 1}
		d.peers[h] = p
	}
	return p
}

// InTouch returns a site's peers that are confirmed and have lately been heard, lowest first.
func (d *Directory) InTouch(now time.Time, site mesh.Site) []*Peer {
	heard := slices.DeleteFunc(slices.Collect(maps.Values(d.peers)), func(p *Peer) bool {
		return p.Host.Site != site || !p.confirmed || now.Sub(p.heard) > keepAlive
	})
	slices.SortFunc(heard, func(a, b *Peer) int { return int(a.Host.ID) - int(b.Host.ID) })
	return heard
}

// Tick hears that the process has been awake for some more time, and ends the sessions with peers that have been revoked.
func (d *Directory) Tick(now time.Time, awake time.Duration) {
	if d.access.FirstAt.IsZero() {
		d.awakeAtFirst = d.awake + awake
	}
	d.awake += awake
	if at := d.access.TableAt; !at.IsZero() {
		d.leaps.note(d.access.SiteLead, at.Sub(d.born), d.access.SiteClock, now.Sub(d.born)-d.awake)
	}
	for _, h := range d.keys.DropRevoked() {
		d.peers[h].confirmed = false
	}
}
