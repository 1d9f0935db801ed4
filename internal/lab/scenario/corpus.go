package scenario

import (
	"math"
	"math/rand/v2"
)

// Kinds are the sorts of network in the corpus.
var Kinds = []string{"plain", "rough", "crowded", "policed", "shallow", "crowded policers", "mixed"}

// Corpus invents a network of 2 to 6 sites, always the same one for a seed. Seeds take the Kinds in
// turn, and the scenario is named after its kind. Any may have unequal routes, or links that swing fast.
func Corpus(seed uint64) *Scenario {
	g := generator{Rand: rand.New(rand.NewPCG(seed, 0x636f72707573))}
	g.Name, g.PeriodS = Kinds[seed%uint64(len(Kinds))], generatedPeriodS
	g.addSites(2, int(g.oneOf(2, 3, 4, 6)))
	g.addLinks()
	g.addJob()
	switch g.Name {
	case "rough":
		g.addJitter()
		g.addBursts()
	case "crowded":
		g.addTenants()
	case "policed":
		g.addBuckets(1)
	case "shallow":
		g.shortenQueues(1)
	case "crowded policers":
		g.addTenants()
		g.addBuckets(1)
	case "mixed":
		g.addJitter()
		g.addBursts()
		g.addUplinks()
		g.addBuckets(0.4)
		g.shortenQueues(0.2)
		if g.chance(0.5) {
			g.addTenants()
		}
	}
	if g.chance(0.3) {
		for _, l := range g.someLinks(g.allLinks(), 0.7) {
			l.RoutesMs = g.oneOf(2, 10, 30)
		}
	}
	g.About = g.describe(seed)
	return &g.Scenario
}

// addBuckets makes a share of the links policers, or shapers that allow bursts.
func (g *generator) addBuckets(share float64) {
	for _, l := range g.someLinks(g.allLinks(), share) {
		l.BucketMs = math.Round(5 * math.Pow(60, g.Float64()))
		if g.chance(0.6) {
			l.QueueMs = new(0.0)
		}
	}
}

func (g *generator) shortenQueues(share float64) {
	for _, l := range g.someLinks(g.allLinks(), share) {
		l.QueueMs = new(math.Round(g.between(2, 10)))
	}
}
