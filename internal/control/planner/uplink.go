package planner

import (
	"math"
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
)

// Links that are full together prove nothing: a good plan fills every link.
// What gives a shared uplink away is a trade: a full link's capacity falls just
// as its siblings' traffic rises, or the reverse, and the total in the crowded
// state is the same each time. Links that swing on their own rarely trade, and
// more rarely still at the same total.
const (
	tradeSize    = 0.2              // the least change in a link's capacity that counts
	tradeCover   = 0.7              // the part of it that the siblings must make up
	crowdSize    = 0.25             // the least change in the siblings, as a share of the total, that should cause one
	tradeWindow  = 2 * time.Second  // over longer, links swing by themselves
	tradeGap     = time.Second / 2  // trades closer than this are one event
	totalBand    = 0.08             // totals this close are the same total
	tradesNeeded = 3                // to believe in an uplink
	uplinkMemory = 90 * time.Second // without a trade, after which it is forgotten
)

// uplinkFinder infers the limits that a site's links share.
type uplinkFinder struct {
	sites   int
	uplinks []uplink // each site's sending side, then each site's receiving side
}

// uplink is the evidence about one side of one site.
type uplink struct {
	limit     float64
	trades    int // at that limit, up to one more than tradesNeeded
	lastTrade time.Time
	members   []member // by far site
}

// member is one of the links behind an uplink.
type member struct {
	// The state when the link was last seen full, to compare the next with.
	seen               time.Time
	capacity, siblings float64

	alone float64 // what it carried on the better side of a trade; 0 if unknown
}

func newUplinkFinder(sites int) *uplinkFinder {
	f := &uplinkFinder{sites: sites, uplinks: make([]uplink, 2*sites)}
	for i := range f.uplinks {
		f.uplinks[i].members = make([]member, sites)
	}
	return f
}

func (f *uplinkFinder) observe(now time.Time, rows mesh.Table) {
	incoming := make([]mesh.Link, f.sites)
	for s := range rows {
		for from := range rows {
			incoming[from] = rows[from].Links[s]
		}
		f.uplinks[s].observe(now, rows[s].Links)
		f.uplinks[f.sites+s].observe(now, incoming)
	}
}

// apply adds the believed uplinks to net. A link behind one reports only its
// share, so it gets back the capacity that it has shown alone.
func (f *uplinkFinder) apply(net *network) {
	net.uplink = make([]float64, len(f.uplinks))
	for i, u := range f.uplinks {
		if u.trades < tradesNeeded {
			continue
		}
		net.uplink[i] = u.limit
		for far, m := range u.members {
			l := net.link(i%f.sites, far)
			if i >= f.sites {
				l = net.link(far, i%f.sites)
			}
			net.capacity[l] = max(net.capacity[l], m.alone)
		}
	}
}

func (u *uplink) observe(now time.Time, links []mesh.Link) {
	total, most := 0.0, 0.0
	for _, link := range links {
		if link.Up {
			total, most = total+link.Rate, max(most, link.Rate)
		}
	}
	if u.trades > 0 && now.Sub(u.lastTrade) > uplinkMemory {
		u.forget()
	}
	if u.trades > 0 && total > u.limit*(1+2*totalBand) {
		u.forget() // more got through than it would allow
	}
	for far, link := range links {
		if !link.Up || !link.Full || link.Capacity == 0 {
			continue
		}
		m := &u.members[far]
		if total < u.limit*(1-2*totalBand) && link.Capacity < m.alone {
			m.alone = 0 // full with room in the uplink: the limit is its own
		}
		// Until a full link's rate and capacity agree, one of them is lagging.
		if math.Abs(link.Rate-link.Capacity) < tradeSize*link.Capacity {
			u.compare(now, m, link.Capacity, total-link.Rate, link.Rate == most)
		}
	}
}

// compare weighs a full link's last state against its present one. widest is
// set if no sibling carries more.
func (u *uplink) compare(now time.Time, m *member, capacity, siblings float64, widest bool) {
	if m.capacity > 0 && now.Sub(m.seen) <= tradeWindow {
		change, better := capacity-m.capacity, max(capacity, m.capacity)
		crowded := capacity + siblings
		if m.siblings > siblings {
			crowded = m.capacity + m.siblings
		}
		switch {
		case math.Abs(change) >= tradeSize*better:
			if (m.siblings-siblings)/change >= tradeCover {
				u.trade(now, crowded)
				m.alone = max(m.alone, better)
			}
		case math.Abs(siblings-m.siblings) >= crowdSize*crowded:
			// An uplink squeezes its widest link first, and this one felt nothing.
			if widest && math.Abs(change) < tradeSize/2*better && u.at(crowded) {
				u.doubt()
			}
		case now.Sub(m.seen) < tradeWindow/2:
			return // keep the older state, so that a gradual trade adds up
		}
	}
	m.seen, m.capacity, m.siblings = now, capacity, siblings
}

// at reports whether a total is the one at which the uplink is thought to bind.
func (u *uplink) at(total float64) bool {
	return u.trades > 0 && math.Abs(total-u.limit) <= totalBand*u.limit
}

func (u *uplink) doubt() {
	u.trades--
	if u.trades == 0 {
		u.forget()
	}
}

// trade records a trade made at the given total.
func (u *uplink) trade(now time.Time, total float64) {
	switch {
	case u.at(total):
		u.limit += (total - u.limit) / 4
		if now.Sub(u.lastTrade) >= tradeGap {
			u.trades, u.lastTrade = min(u.trades+1, tradesNeeded+1), now
		}
	case u.trades > 1:
		u.doubt()
	default:
		u.forget()
		u.limit, u.trades, u.lastTrade = total, 1, now
	}
}

func (u *uplink) forget() {
	u.limit, u.trades = 0, 0
	for i := range u.members {
		u.members[i].alone = 0
	}
}
