package node

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/braid-net/braid/internal/proto/drive"
	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/wire"
	"github.com/braid-net/braid/internal/relay"
	"github.com/braid-net/braid/internal/relay/lane"
	"github.com/braid-net/braid/internal/relay/partner"
	"github.com/braid-net/braid/internal/sys/config"
)

// pairing runs a partner.Search for one far site, on a goroutine of its own.
// It is also the lane's source: the relay's outlet, behind the relay's lock.
type pairing struct {
	farSite
	relay  *Relay
	outlet *relay.Outlet
	up     atomic.Bool
	news   chan news
}

// news is what a call has to tell the search.
type news struct {
	call         *call
	ended, alone bool
}

// farSite is another site of the cluster.
type farSite struct {
	to   mesh.Site
	name string
}

func (r *Relay) farSites() (all []farSite) {
	for to, site := range r.cluster.Load().AllSites() {
		if to != r.site {
			all = append(all, farSite{to, site.Name})
		}
	}
	return all
}

func (r *Relay) pair(ctx context.Context, far farSite) {
	r.duty.whileServing(ctx, func(ctx context.Context) { r.search(ctx, far) })
}

func (r *Relay) search(ctx context.Context, far farSite) {
	p := &pairing{farSite: far, relay: r, news: make(chan news)}
	r.driver.Do(func(time.Time) { p.outlet = r.core.Outlet(far.to) })
	defer drive.Go(ctx, func(ctx context.Context) { r.spreadRevocations(ctx, far) })()
	search := partner.NewSearch(p, time.Now().Add(partner.StartDelay))
	defer search.Close()
	for {
		select {
		case <-ctx.Done():
			return
		case <-time.After(time.Until(search.Deadline())):
			search.Tick(time.Now())
		case n := <-p.news:
			if n.ended {
				search.Ended(time.Now(), n.call)
			} else {
				search.Heard(time.Now(), n.call, n.alone)
			}
		}
	}
}

func (p *pairing) Candidates() []config.Relay {
	c := p.relay.cluster.Load()
	own, far := c.RelayIDs(p.relay.site), slices.Clone(c.Site(p.to).Relays)
	if c.DialsOut(p.relay.node.Identity) {
		far = slices.DeleteFunc(far, config.Relay.DialsOut)
	}
	slices.SortFunc(far, func(a, b config.Relay) int { return a.ID - b.ID })
	slices.Sort(own)
	return partner.OwnFirst(far, max(slices.Index(own, uint8(p.relay.node.ID)), 0), len(own))
}

func (p *pairing) Sick(far config.Relay) bool {
	now := p.relay.driver.Lock()
	defer p.relay.driver.Unlock()
	return p.outlet.Shuns(now, uint8(far.ID))
}

func (p *pairing) Promising(far config.Relay) bool {
	p.relay.driver.Lock()
	defer p.relay.driver.Unlock()
	return p.outlet.Promising(uint8(far.ID))
}

func (p *pairing) Sought(far config.Relay) bool {
	now := p.relay.driver.Lock()
	defer p.relay.driver.Unlock()
	return p.outlet.Sought(now, uint8(far.ID))
}

func (p *pairing) Busy() bool {
	now := p.relay.driver.Lock()
	defer p.relay.driver.Unlock()
	return p.relay.core.Table(now).Busy()
}

func (p *pairing) Crawls() bool {
	p.relay.driver.Lock()
	defer p.relay.driver.Unlock()
	return p.outlet.Crawls()
}

func (p *pairing) Unhurried() bool {
	p.relay.driver.Lock()
	defer p.relay.driver.Unlock()
	return p.outlet.Unhurried()
}

func (p *pairing) Call(to config.Relay) partner.Call {
	c := &call{pairing: p, with: to}
	c.ctx, c.cancel = context.WithCancel(context.Background())
	p.relay.wg.Go(c.run)
	return c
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
