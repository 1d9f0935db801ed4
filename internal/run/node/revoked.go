package node

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/braid-net/braid/internal/proto/drive"
	"github.com/braid-net/braid/internal/sys/pki"
	"github.com/braid-net/braid/internal/sys/secure"
)

// Every handshake carries revocations both ways. A relay makes some for that alone: when it
// starts, since its folder may be old, and with each far site when it has news. Package lan does so within a site.

// stragglerTime is how long a starting relay waits for more peers once one has answered, and how
// long it keeps a caller waiting. With more, that caller would suspect a black hole.
const stragglerTime = 800 * time.Millisecond

// catchUp asks every sibling and every far site, and closes r.informed once all have answered or failed. If one has
// answered that is informed itself, it does not wait long for the rest, and if that is a sibling, not for far sites.
// A peer that has just started too may have as old a folder: a whole rack can have been off.
func (r *Relay) catchUp(ctx context.Context) {
	inform := sync.OnceFunc(func() {
		r.node.Asking.Store(false)
		close(r.informed)
	})
	defer inform()
	ctx, cancel := context.WithCancel(ctx)
	defer drive.Go(ctx, func(ctx context.Context) {
		r.resolvePeers(ctx) // a slow name server must not use up the time for asking
		drive.Sleep(ctx, secure.HandshakeTime)
		cancel()
	})()
	hurry := sync.OnceFunc(func() { time.AfterFunc(stragglerTime, inform) })
	var siblings, farSites sync.WaitGroup
	var heardSibling atomic.Bool
	for _, sibling := range r.cluster.Load().Site(r.site).Relays {
		if sibling.ID == r.node.ID {
			continue
		}
		siblings.Go(func() {
			_, informed := r.compare(ctx, r.node.Site, sibling.ID, sibling.LAN)
			if informed {
				heardSibling.Store(true)
				hurry()
			}
		})
	}
	for _, far := range r.farSites() {
		farSites.Go(func() {
			_, informed := r.compareWithSite(ctx, far)
			if informed {
				hurry()
			}
		})
	}
	siblings.Wait()
	if heardSibling.Load() {
		inform()
	}
	farSites.Wait()
}

func (r *Relay) resolvePeers(ctx context.Context) {
	var lookups sync.WaitGroup
	for id, site := range r.cluster.Load().AllSites() {
		for _, peer := range site.Relays {
			if id == r.site {
				lookups.Go(func() { secure.Resolve(ctx, peer.LAN) })
			} else if !peer.DialsOut() {
				lookups.Go(func() { secure.Resolve(ctx, peer.Addr) })
			}
		}
	}
	lookups.Wait()
}

func (r *Relay) awaitInformed() bool {
	if r.informed == nil {
		return true
	}
	select {
	case <-r.informed:
		return true
	case <-time.After(stragglerTime):
		return false
	}
}

func (r *Relay) compare(ctx context.Context, site string, id int, addr string) (answered, informed bool) {
	return secure.Call{From: r.node, To: pki.Identity{Role: pki.Relay, Site: site, ID: id}, Addr: addr}.CompareRevocations(ctx)
}

// compareWithSite tries a far site's relays until one answers.
func (r *Relay) compareWithSite(ctx context.Context, far farSite) (answered, informed bool) {
	relays := r.cluster.Load().Site(far.to).Relays
	for i := range relays {
		next := relays[(r.node.ID+i)%len(relays)]
		if !answered && !next.DialsOut() {
			answered, informed = r.compare(ctx, far.name, next.ID, next.Addr)
		}
	}
	return answered, informed
}

// spreadRevocations tells a far site of each new one, until ctx ends.
func (r *Relay) spreadRevocations(ctx context.Context, far farSite) {
	told := r.node.Credentials.RevocationsDigest() // a lane's own handshake tells that much
	seen := told
	defer drive.Every(time.Second, func() {
		digest := r.node.Credentials.RevocationsDigest()
		if digest != seen { // a relay that cannot be dialled makes a new offer, and hears of it then
			seen = digest
			r.offers.discardFrom(far.name)
		}
		if digest == told {
			return
		}
		answered, _ := r.compareWithSite(ctx, far)
		if answered {
			told = digest
		}
	})()
	<-ctx.Done()
}
