package scenario

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
)

// The chances that a step of an unrestful run has each kind of fault.
const (
	lateChance  = 0.10
	lossChance  = 0.05
	relayChance = 0.10
)

const (
	unrestSteps = 100
	// respiteSteps is how long a site is left alone after a fault, so that one is undone before the next strikes.
	respiteSteps = 15
)

// Elastic returns s as a long elastic job with no faults. It has a grace, needs three quarters of the sites, and has a state of four gradients.
func (s *Scenario) Elastic() *Scenario {
	calm := *s
	calm.Name, calm.Faults, calm.Streams = s.Name+"-elastic", nil, nil
	calm.Job.Steps, calm.Job.MinSites, calm.Job.GraceS, calm.Job.StateBytes = unrestSteps, max(1, len(s.Sites)*3/4), 1, 4*s.Job.Bytes
	return &calm
}

// Unrest is Elastic with faults, always the same ones for a seed: sites are late, are lost and return, and relays die in the middle of steps.
func (s *Scenario) Unrest(seed uint64) *Scenario {
	g := generator{Rand: rand.New(rand.NewPCG(seed, 0x756e72657374)), Scenario: *s.Elastic()}
	g.Name = fmt.Sprintf("%s-unrest-%d", s.Name, seed)
	g.About = fmt.Sprintf("%s With late and lost sites and dying relays, drawn from seed %d.", s.About, seed)
	struck := map[string]int{}
	for step := 1; step < g.Job.Steps; step++ {
		for _, kind := range []struct {
			chance float64
			draw   func(Site) Fault
		}{{lateChance, g.lateSite}, {lossChance, g.lostSite}, {relayChance, g.deadRelay}} {
			rested := slices.DeleteFunc(slices.Clone(g.Sites), func(site Site) bool { return struck[site.Name] > step })
			if len(rested) > 0 && g.chance(kind.chance) {
				site := rested[g.IntN(len(rested))]
				f := kind.draw(site)
				f.Step, struck[site.Name] = step, step+respiteSteps
				g.Faults = append(g.Faults, f)
			}
		}
	}
	return &g.Scenario
}

// lateSite is late by 0.5 to 16 s, each doubling as likely as the next.
func (g *generator) lateSite(site Site) Fault {
	return Fault{Do: Late, Targets: []string{KindSite + "/" + site.Name}, Ms: roundTo(500*math.Exp2(g.between(0, 5)), -1)}
}

func (g *generator) lostSite(site Site) Fault {
	target := KindSite + "/" + site.Name
	if g.chance(0.25) {
		target = fmt.Sprintf("%s/%s/%d", KindHost, site.Name, g.IntN(site.Hosts))
	}
	return g.amidStep(target, 15, 40, Kill, PowerLoss, Isolate)
}

func (g *generator) deadRelay(site Site) Fault {
	return g.amidStep(fmt.Sprintf("%s/%s/%d", KindRelay, site.Name, g.IntN(site.Relays)), 5, 30, Kill, PowerLoss)
}

// amidStep draws one of some faults, which strikes while the links are full.
func (g *generator) amidStep(target string, leastS, mostS float64, kinds ...string) Fault {
	return Fault{Do: kinds[g.IntN(len(kinds))], Targets: []string{target}, AfterS: roundTo(g.between(0.5, 2.5), 1), ForS: math.Round(g.between(leastS, mostS))}
}
