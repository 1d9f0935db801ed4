package node

import (
	"context"
	"errors"
	"net/netip"
	"sync"
	"time"

	"github.com/braid-net/braid/internal/proto/diagnosis"
	"github.com/braid-net/braid/internal/proto/drive"
	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/sys/lan"
	"github.com/braid-net/braid/internal/sys/secure"
)

// A relay may be started at a new address, or its name be pointed at a new machine, while its old process runs on. Connections that
// are up would stay with the old one and later ones go to the new, which parts a site's hosts from its lanes. So a relay calls its own
// address, and for as long as another process answers there it stands by: it ends its connections, and neither makes nor takes any.

// ownCallEvery is how often it does so.
const ownCallEvery = 2 * time.Second

var errStandingBy = errors.New("another process answers at this relay's address")

// duty says whether the relay serves or stands by. The zero value serves.
type duty struct {
	siblings lan.Choice

	mu     sync.Mutex // before that of siblings
	spell  context.Context
	cancel context.CancelFunc
}

// serving returns a context that ends when the relay stands by, and has ended if it does so now.
func (d *duty) serving() context.Context {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.spell == nil {
		d.spell, d.cancel = context.WithCancel(context.Background())
	}
	return d.spell
}

func (d *duty) standsBy() bool { return d.serving().Err() != nil }

// set is for one goroutine.
func (d *duty) set(standBy bool) {
	if standBy == d.standsBy() {
		return
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	d.cancel()
	if !standBy {
		d.spell = nil
	}
	for id := range mesh.MaxRelays {
		d.siblings.Set(uint8(id), !standBy)
	}
}

// whileServing runs f for each spell in which the relay serves, until ctx ends.
func (d *duty) whileServing(ctx context.Context, f func(context.Context)) {
	for ; ctx.Err() == nil; drive.Sleep(ctx, ownCallEvery/4) {
		if spell := d.serving(); spell.Err() == nil {
			both, cancel := context.WithCancel(ctx)
			release := context.AfterFunc(spell, cancel)
			f(both)
			release()
			cancel()
		}
	}
}

// followOwnAddress keeps the relay's duty up to date until ctx ends.
func (r *Relay) followOwnAddress(ctx context.Context) {
	var settled string // an IP address at which this process has answered; only a name can come to mean another
	for ; ctx.Err() == nil; drive.Sleep(ctx, ownCallEvery) {
		self, listed := r.cluster.Load().Site(r.site).Relay(r.node.ID)
		if !listed || self.LAN == settled {
			continue
		}
		conn, err := secure.Call{From: r.node, To: r.node.Identity, Process: r.node.Process, Addr: self.LAN, Purpose: secure.Compare}.Dial(ctx)
		settled = ""
		if err == nil {
			conn.Close()
			if _, named := netip.ParseAddrPort(self.LAN); named == nil {
				settled = self.LAN
			}
		}
		r.duty.set(errors.Is(err, secure.ErrOtherProcess))
		if r.duty.standsBy() {
			r.offers.close()
			r.book.Notice(time.Now(), 2*ownCallEvery, mesh.Diagnosis{Code: diagnosis.RelayReplaced, Subject: r.book.Subject(r.node.Identity),
				Detail: "has a process that stands by, since another answers at " + self.LAN})
		}
	}
}
