package elastic

import (
	"github.com/braid-net/braid/internal/host/commit"
	"github.com/braid-net/braid/internal/proto/mesh"
)

// A delegate's Tick walks all its hosts, so one after each of their notices would cost the square of their number.
// Most only repeat themselves, or say how far a host has come in the step. Those go into a running tally, and a Tick follows
// only if that is news for the site. Whatever else they hold waits for the next.

// ticksPerHeartbeat is how many such notices still bring one. With none, up to two heartbeats could pass between a site's own notices.
const ticksPerHeartbeat = 4

// muster brings the tally up to date.
func (d *delegate) muster() {
	e := d.host
	d.musteredAt = e.post.now
	d.tally.Reset(len(e.post.locals))
	d.tally.Set(0, e.own)
	for i, c := range d.hosts() {
		d.tally.Set(i+1, d.stateOf(c))
		d.tally.SetAbsent(i+1, !e.post.hears(c))
	}
}

// routine reports whether a notice that is about to be taken in is one of those.
func (d *delegate) routine(from mesh.Host, n *notice) bool {
	e, p := d.host, d.host.post
	if n.place == 0 || n.place >= len(p.locals) || p.locals[n.place].host != from || !p.hears(p.locals[n.place]) {
		return false
	}
	if p.now.Sub(d.musteredAt) >= e.cfg.Heartbeat()/ticksPerHeartbeat {
		return false
	}
	last := p.locals[n.place].latest
	sameHost := n.incarnation == last.incarnation && n.token == last.token && n.echo == last.echo && n.leaving == last.leaving && n.failure == last.failure
	sameWord := n.standing == last.standing && n.serves == last.serves && n.wounds == last.wounds && n.roots == last.roots && n.outrun == last.outrun
	level := n.record.job == e.record.job && n.record.round == e.record.round && n.Run == e.views.Run && n.Stamp == e.views.Stamp
	calm := n.Fenced == e.views.Fenced && n.Sealing == e.views.Sealing
	return e.Knows() && e.failure == commit.Healthy && !p.leaving && !n.asks && !n.answer && sameHost && sameWord && level && calm
}

// count adds such a notice to the tally, once it has been taken in, and reports whether that is news.
func (d *delegate) count(place int) (news bool) {
	return d.tally.Set(place, d.stateOf(d.host.post.locals[place]))
}
