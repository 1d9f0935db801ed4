package scenario

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
)

// maxGeneratedJitterMs and maxGeneratedBurstMs are those of the roughest network in the benchmarks.
const (
	maxGeneratedJitterMs = 40
	maxGeneratedBurstMs  = 40
)

// Generate invents a scenario, always the same one for a seed. It is
// GenerateCalm's, with jitter on some links, loss in bursts on some, and other
// tenants' TCP on some.
func Generate(seed uint64) *Scenario {
	g := generator{Rand: rand.New(rand.NewPCG(seed, 0x726f756768)), Scenario: *GenerateCalm(seed)}
	g.addJitter()
	g.addTenants()
	g.addBursts()
	g.Name = fmt.Sprintf("mixed-%d", seed)
	g.About = g.describe(seed) + fmt.Sprintf(" With jitter, bursts of loss and %d tenants.", len(g.Tenants))
	return &g.Scenario
}

func (g *generator) addJitter() {
	for _, l := range g.someLinks(g.allLinks(), g.between(0.3, 1)) {
		l.JitterMs = math.Round(g.between(2, maxGeneratedJitterMs))
	}
}

func (g *generator) addBursts() {
	lossy := slices.DeleteFunc(g.allLinks(), func(l *Link) bool { return l.LossPct == 0 })
	for _, l := range g.someLinks(lossy, g.between(0.3, 1)) {
		l.LossBurstMs = math.Round(g.between(2, maxGeneratedBurstMs))
	}
}

func (g *generator) allLinks() (links []*Link) {
	for i := range g.Links {
		links = append(links, &g.Links[i])
	}
	return links
}

// someLinks draws a share of the links, rounded up so that there is at least one.
func (g *generator) someLinks(links []*Link, share float64) []*Link {
	g.Shuffle(len(links), func(i, j int) { links[i], links[j] = links[j], links[i] })
	return links[:int(math.Ceil(share*float64(len(links))))]
}

// addTenants crowds only links between sites that have no shared uplink. The
// floor leaves tenants half of their link, but none of an uplink, so elsewhere
// it could not be reached. If there is no such link, the first is made one.
func (g *generator) addTenants() {
	links := slices.DeleteFunc(g.allLinks(), func(l *Link) bool { return g.site(l.From).WANMbps > 0 || g.site(l.To).WANMbps > 0 })
	if len(links) == 0 {
		links = g.allLinks()[:1]
		g.site(links[0].From).WANMbps, g.site(links[0].To).WANMbps = 0, 0
	}
	for _, l := range g.someLinks(links, g.between(0.2, 0.7)) {
		tenant := Tenant{From: l.From, To: l.To, TCP: BBR, Flows: 1 << g.IntN(4)}
		if g.chance(0.25) {
			// Random loss would keep CUBIC from filling a long link.
			tenant.TCP, l.LossPct = Cubic, 0
		}
		l.QueueMs = new(g.oneOf(20, 50, 200))
		g.Tenants = append(g.Tenants, tenant)
	}
}

func (g *generator) site(name string) *Site {
	i, _ := g.SiteIndex(name)
	return &g.Sites[i]
}
