package relay

import (
	"errors"
	"slices"
	"time"

	"github.com/braid-net/braid/internal/proto/access"
	"github.com/braid-net/braid/internal/proto/diagnosis"
	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/panel"
	"github.com/braid-net/braid/internal/proto/wire"
)

// takeQuestion borrows a host's question, and gives each sibling that is asked a copy, unless it came from one.
func (r *Relay) takeQuestion(now time.Time, f *wire.Frame) error {
	q, err := panel.ReadQuestion(f)
	if err != nil {
		return err
	}
	for _, sibling := range r.siblings.Relays() {
		if sibling.Alive() && !f.Has(wire.Passed) && q.IsFor(sibling.ID) {
			r.pass(now, sibling, f.Clone())
		}
	}
	if !q.IsFor(r.cfg.ID) {
		return nil
	}
	encode, err := r.cfg.Desk.Admit(&q)
	if errors.Is(err, panel.ErrStranger) {
		r.answer(now, r.cfg.Desk.Plea(&q))
		return nil
	}
	if err != nil {
		r.refuse(now, f.Source(), err)
		return nil
	}
	r.cfg.Desk.Ask(now, q.Question, func(now time.Time, answer panel.Answer) { r.answer(now, encode(answer)) })
	return nil
}

func (r *Relay) answer(now time.Time, f *wire.Frame) {
	delivered := r.stats.Delivered
	if f != nil {
		r.forward(now, f)
	}
	r.stats.Delivered = delivered // its own words are no traffic, any more than its statuses are
}

// refuse counts a question that its host has not signed.
func (r *Relay) refuse(now time.Time, from mesh.Host, why error) {
	r.stats.Dropped[Forbidden]++
	if errors.Is(why, panel.ErrUnsigned) {
		r.Findings.Raise(now, mesh.Diagnosis{Code: diagnosis.Unsigned, Subject: mesh.HostSubject(from),
			Detail: "signs nothing, so it cannot change or end a run that newer hosts have founded"})
	}
}

// shuns reports whether traffic avoids a relay's lane to the outlet's site. That may be this relay.
func (o *Outlet) shuns(lane *access.Relay) bool {
	if lane.ID == o.relay.cfg.ID {
		return o.relay.Sick() || o.status().Ailing
	}
	return lane.Shunned(o.to)
}

// takePull takes a frame for one of this site's relays.
func (r *Relay) takePull(now time.Time, f *wire.Frame) {
	p, err := wire.Unseal[panel.Pull](f)
	switch {
	case err != nil:
		r.absorbed(now, f, err)
	case p.From.Site != f.Source().Site || p.To.Site != r.cfg.Site:
		r.drop(now, f, Forbidden)
	case p.To.Relay == r.cfg.ID:
		r.cfg.Desk.TakePull(p, peers{r, f.Back().Route})
		f.Release()
	case r.hears(p.To.Relay) && !f.Has(wire.Passed):
		r.pass(now, r.siblings.Relay(p.To.Relay), f)
	default:
		r.drop(now, f, NoHost)
	}
}

// peers implements panel.Peers.
type peers struct {
	*Relay
	back []mesh.Site // the route for an answer: a relay that has just started may know no other
}

func (r peers) InReach(now time.Time, site mesh.Site) (ids []uint8) {
	if site == r.cfg.Site {
		return slices.DeleteFunc(slices.Clone(r.cfg.Relays), func(id uint8) bool { return !r.hears(id) })
	}
	if now.Sub(r.site.written[site]) >= mesh.RowLife || r.route(now, site) == nil {
		return nil
	}
	return r.site.rows[site].Relays
}

func (r peers) Listed(site mesh.Site) bool { return site != r.cfg.Site || len(r.cfg.Relays) > 1 }

func (r peers) Send(now time.Time, p panel.Pull) {
	route := r.route(now, p.To.Site)
	if route == nil {
		return
	}
	if f := p.Frame(route); f != nil {
		r.forward(now, f)
	}
}

func (r peers) route(now time.Time, to mesh.Site) []mesh.Site {
	if len(r.back) > 0 && r.back[len(r.back)-1] == to {
		return r.back
	}
	table := r.Table(now)
	return table.Shortest(r.cfg.Site, to, table.Up)
}
