package why

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/trace"
)

const (
	// A link is lossy if it lost leastLoss of at least leastPackets bytes, and standOut times as much as most links.
	leastLoss    = 0.08
	leastPackets = 20e3
	steadyShare  = 0.5 // of its packets must have met the loss
	surelySteady = 0.6 // or this many, if the step was no slower for it
	// It has shrunk if it carries no more than shrunkTo of what it used to.
	shrunkTo = 0.65
)

// link is all the lanes from one site to another, from the last entry to the end. Rates are bytes a second.
type link struct {
	from, to              mesh.Site
	rate, capacity, usual float64
	packets, lost, lossy  float64
	waited, up            float64 // shares of the time, at the lane that has the most
}

func (l *link) loss() float64 { return l.lost / max(l.packets, 1) }

// steadyLoss leaves out what Braid's own bursts lose in a short queue.
func (l *link) steadyLoss() float64 { return l.loss() * trace.Level(l.lossy >= steadyShare*l.packets) }

func (s *step) links() (links []*link) {
	var byEnds [mesh.MaxSites][mesh.MaxSites]*link
	for _, p := range counted(s.relays) {
		for to, lane := range p.sync.Lanes {
			if mesh.Site(to) == p.Site {
				continue
			}
			if byEnds[p.Site][to] == nil {
				byEnds[p.Site][to] = &link{from: p.Site, to: mesh.Site(to), usual: s.usual[p.Site][to]}
				links = append(links, byEnds[p.Site][to])
			}
			l, per := byEnds[p.Site][to], p.sync.Node.Per
			l.rate, l.packets, l.lost = l.rate+per(lane[trace.Carried]), l.packets+lane[trace.Packets], l.lost+lane[trace.Lost]
			l.capacity, l.lossy = max(l.capacity, per(lane[trace.Capacity])), l.lossy+lane[trace.Lossy]
			l.waited, l.up = max(l.waited, per(lane[trace.Waiting])), max(l.up, per(lane[trace.Up]))
		}
	}
	return links
}

func (s *step) describeLinks(links []*link) []Link {
	links = those(links, func(l *link) bool { return l.rate > 0 || l.waited > 0 })
	slices.SortStableFunc(links, func(a, b *link) int { return cmp.Compare(b.waited, a.waited) })
	return each(links, func(l *link) Link {
		return Link{s.name(l.from), s.name(l.to), mbps(l.rate), mbps(l.capacity), mbps(l.usual), l.loss(), l.waited}
	})
}

// troubledLinks leaves out those of a site that has a relay in trouble, since that looks the same from afar.
func (s *step) troubledLinks(links []*link, machines []Finding) (findings []Finding) {
	var excused mesh.SiteSet
	for _, f := range machines {
		if f.about.Role == mesh.RelayRole && f.Kind != Silent {
			excused = excused.With(f.about.Site)
		}
	}
	used := those(links, func(l *link) bool { return l.packets >= leastPackets })
	usualLoss := typical(each(used, (*link).steadyLoss))
	// Other tenants make all links waver, so one must also have shrunk by more than most.
	measured := those(links, func(l *link) bool { return l.usual > 0 })
	wavering := 1.0
	if len(measured) > 2 {
		wavering = min(quantile(each(measured, func(l *link) float64 { return l.capacity / l.usual }), 0.25), 1)
	}
	for _, l := range links {
		if excused.Has(l.from) || excused.Has(l.to) {
			continue
		}
		var f Finding
		switch {
		case l.packets >= leastPackets && l.steadyLoss() >= max(leastLoss, standOut*usualLoss):
			f = Finding{Kind: Lossy, weight: 1 + l.loss()/2, aside: !s.slower() && l.lossy < surelySteady*l.packets,
				Text: fmt.Sprintf("lost %.0f%% of its packets", 100*l.loss())}
		case l.usual > 0 && (1-l.up)*s.sync() >= leastDelay && l.up <= 1-leastShare:
			f = Finding{Kind: Down, weight: 1 - l.up, aside: !s.slower(), Text: fmt.Sprintf("was down for %.0f%% of the step", 100*(1-l.up))}
		case l.usual > 0 && l.capacity <= shrunkTo*wavering*l.usual:
			f = Finding{Kind: Shrunk, weight: 1 - l.capacity/l.usual, aside: !s.slower() || s.usualSync() == 0,
				Text: fmt.Sprintf("had room for %.4g Mbit/s, and used to have %.4g", mbps(l.capacity), mbps(l.usual))}
		default:
			continue
		}
		name := fmt.Sprintf("link %s → %s", s.name(l.from), s.name(l.to))
		f.Subjects, f.Text, f.weight = []string{name}, name+" "+f.Text, linkWeight+f.weight
		findings = append(findings, f)
	}
	return findings
}

// suffered reports whether a site's links together had much less room than they used to.
func suffered(links []*link, site mesh.Site) bool {
	var capacity, usual float64
	for _, l := range links {
		if l.from == site || l.to == site {
			capacity, usual = capacity+l.capacity, usual+l.usual
		}
	}
	return capacity < 0.8*usual
}
