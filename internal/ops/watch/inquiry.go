package watch

import (
	"context"
	"time"

	"github.com/braid-net/braid/internal/ops/why"
	"github.com/braid-net/braid/internal/proto/drive"
	"github.com/braid-net/braid/internal/proto/mesh"
)

// Inquiry returns one that asks every node of the cluster file through this watcher, until ctx ends.
func (w *Watcher) Inquiry(ctx context.Context) *why.Inquiry {
	cluster := w.node.Latest()
	q := &why.Inquiry{SiteName: cluster.SiteName, Run: func(p *why.Poll) { w.poll(ctx, p) }}
	for id, site := range cluster.AllSites() {
		for host := range uint16(site.Hosts) {
			q.Nodes = append(q.Nodes, mesh.HostSubject(mesh.Host{Site: id, ID: host}))
		}
		for _, relay := range cluster.RelayIDs(id) {
			q.Nodes = append(q.Nodes, mesh.RelaySubject(id, relay))
		}
	}
	return q
}

func (w *Watcher) poll(ctx context.Context, p *why.Poll) {
	w.driver.Do(func(time.Time) { w.core.polls[p] = true })
	defer w.driver.Do(func(time.Time) { delete(w.core.polls, p) })
	for done := false; !done && ctx.Err() == nil; {
		w.driver.Do(func(now time.Time) {
			p.Tick(now, w.core.Client)
			done = p.Done()
		})
		if !done {
			drive.Sleep(ctx, why.PollPeriod)
		}
	}
}

// AwaitTable returns as soon as the watcher is not blind, or else when ctx ends. Await also makes sure of which relays are down.
func (w *Watcher) AwaitTable(ctx context.Context) Sight {
	s := w.Look()
	for s.Blind() && drive.Sleep(ctx, why.PollPeriod) == nil {
		s = w.Look()
	}
	return s
}
