package elastic

import (
	"slices"
	"time"

	"github.com/braid-net/braid/internal/host/commit"
	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/panel"
	"github.com/braid-net/braid/internal/proto/wire"
)

// rollCall is a founder's search for hosts that still run its job.
type rollCall struct {
	host *Member
	roll
	unasked []mesh.Host // see askOn
	askedOn time.Time
	turns   int
}

// roll is a founder's question to the hosts that had seats or reserves.
type roll struct {
	token        uint32
	views        []panel.Stamp // that seated them
	began, asked time.Time
	hosts        []mesh.Host
	idle         map[mesh.Host]bool
}

// vacant reports whether a host is known to have no seat.
func (c *rollCall) vacant(h mesh.Host) bool {
	e := c.host
	if s := e.post.speaker(h.Site); s != nil && !s.latest.record.exists() && (slices.Contains(s.latest.offer.Hosts, h) || slices.Contains(s.replaces, h.ID)) {
		return true
	}
	return e.cfg.Given(h) || slices.Contains(e.cfg.Replaces, h) || c.idle[h]
}

// call asks the hosts of some running views now and then, and reports whether they have answered or had their time. Package naming goes on waiting for delegates.
func (c *rollCall) call(views []panel.View) bool {
	e, p, r := c.host, c.host.post, &c.roll
	if r.token != p.token() || !slices.EqualFunc(r.views, views, func(s panel.Stamp, v panel.View) bool { return s.View == v.Number }) {
		*r = roll{token: p.token(), began: p.now, idle: map[mesh.Host]bool{}}
		for _, v := range views {
			seated, _ := wire.DecodeStored[record](v.State) // its delegates are waited for in any case
			for _, hosts := range seated.holders() {
				r.hosts = mesh.Merge(r.hosts, hosts, len(r.hosts)+len(hosts))
			}
			r.views = append(r.views, v.Stamp())
		}
	}
	silent := slices.DeleteFunc(slices.Clone(r.hosts), c.vacant)
	over, repeat := len(silent) == 0 || p.presence.lasted(r.began) >= askTime, p.interval(false)
	running := func(h mesh.Host) bool { _, answered := r.idle[h]; return answered }
	if over && !slices.ContainsFunc(silent, running) {
		repeat = askTime // there may be hundreds
	}
	if p.now.Sub(r.asked) >= repeat {
		r.asked, p.scratch = p.now, wire.Append(p.scratch[:0], e.news())
		for _, h := range silent {
			p.send(h, address{asks: true}, p.scratch, nil)
		}
	}
	return over
}

// noteAnswer takes in an answer to the present roll call.
func (c *rollCall) noteAnswer(from mesh.Host, n *notice) {
	if i := slices.Index(c.unasked, from); i >= 0 && c.host.Knows() {
		c.unasked = slices.Delete(c.unasked, i, i+1)
		if n.record.job != c.host.record.job && c.host.cfg.related(&c.host.record, from, n) {
			for _, s := range n.record.seats {
				c.host.post.meet(s.Hosts[0])
			}
		}
	}
	if r := &c.roll; r.token == n.read && r.idle != nil {
		r.idle[from] = !c.host.cfg.related(&c.host.record, from, n) || n.leaving || n.failure != commit.Healthy
	}
}

// askOn has a founder ask one more of the hosts that it was not given. An older
// founding may never have heard of this host, and the two would then never meet.
func (c *rollCall) askOn() {
	e, p := c.host, c.host.post
	if len(c.unasked) == 0 || !e.Knows() || p.claim.seated == 0 || p.leaving || p.now.Sub(c.askedOn) < commit.IdleRepeat {
		return
	}
	c.askedOn, p.scratch = p.now, wire.Append(p.scratch[:0], e.ownWord())
	c.turns++
	p.send(commit.InTurn(c.unasked, c.turns), address{asks: true}, p.scratch, nil)
}
