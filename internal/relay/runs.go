package relay

import (
	"errors"
	"slices"
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/panel"
	"github.com/braid-net/braid/internal/proto/wire"
)

// records keeps what outlives hosts: the runs of jobs, at its desk, and the endings and wills of processes (ended.go).
type records struct {
	*view
	fw *Forwarder

	endings []ending
	kept    []mesh.Will
}

// takeQuestion borrows a host's question, and gives each sibling that is asked a copy, unless it came from one.
func (rs *records) takeQuestion(now time.Time, f *wire.Frame) error {
	q, err := panel.ReadQuestion(f)
	if err != nil {
		return err
	}
	for _, sibling := range rs.siblings.Relays() {
		if sibling.Alive() && !f.Has(wire.Passed) && q.IsFor(sibling.ID) {
			rs.fw.pass(now, sibling, f.Clone())
		}
	}
	if !q.IsFor(rs.cfg.ID) {
		return nil
	}
	encode, err := rs.cfg.Desk.Admit(&q)
	if errors.Is(err, panel.ErrStranger) {
		rs.answer(now, rs.cfg.Desk.Plea(&q))
		return nil
	}
	if err != nil {
		rs.fw.stats.Dropped[Forbidden]++
		return nil
	}
	rs.cfg.Desk.Ask(now, q.Question, func(now time.Time, answer panel.Answer) { rs.answer(now, encode(answer)) })
	return nil
}

func (rs *records) answer(now time.Time, f *wire.Frame) {
	delivered := rs.fw.stats.Delivered
	if f != nil {
		rs.fw.forward(now, f)
	}
	rs.fw.stats.Delivered = delivered // its own words are no traffic, any more than its statuses are
}

// takePull takes a frame for one of this site's relays.
func (rs *records) takePull(now time.Time, f *wire.Frame) {
	p, err := wire.Unseal[panel.Pull](f)
	switch {
	case err != nil:
		rs.fw.absorbed(now, f, err)
	case p.From.Site != f.Source().Site || p.To.Site != rs.cfg.Site:
		rs.fw.drop(now, f, Forbidden)
	case p.To.Relay == rs.cfg.ID:
		rs.cfg.Desk.TakePull(p, peers{rs, f.Back().Route})
		f.Release()
	case rs.hears(p.To.Relay) && !f.Has(wire.Passed):
		rs.fw.pass(now, rs.siblings.Relay(p.To.Relay), f)
	default:
		rs.fw.drop(now, f, NoHost)
	}
}

// peers implements panel.Peers.
type peers struct {
	*records
	back []mesh.Site // the route for an answer: a relay that has just started may know no other
}

func (r peers) InReach(now time.Time, site mesh.Site) (ids []uint8) {
	if site == r.cfg.Site {
		return slices.DeleteFunc(slices.Clone(r.cfg.Relays), func(id uint8) bool { return !r.hears(id) })
	}
	if now.Sub(r.written[site]) >= mesh.RowLife || r.route(now, site) == nil {
		return nil
	}
	return r.rows[site].Relays
}

func (r peers) Listed(site mesh.Site) bool { return site != r.cfg.Site || len(r.cfg.Relays) > 1 }

func (r peers) Send(now time.Time, p panel.Pull) {
	route := r.route(now, p.To.Site)
	if route == nil {
		return
	}
	if f := p.Frame(route); f != nil {
		r.fw.forward(now, f)
	}
}

func (r peers) route(now time.Time, to mesh.Site) []mesh.Site {
	if len(r.back) > 0 && r.back[len(r.back)-1] == to {
		return r.back
	}
	table := r.Table(now)
	return table.Shortest(r.cfg.Site, to, table.Up)
}
