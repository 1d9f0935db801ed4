package scenario

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
)

// hardKinds make a network hard in one way each.
var hardKinds = []struct {
	name       string
	leastSites int
	add        func(*generator)
}{
	{"slow hosts", 2, (*generator).addSlowHosts},
	{"full hosts", 2, (*generator).addFullHosts},
	{"stolen hosts", 2, (*generator).addStolenHosts},
	{"slow relays", 2, (*generator).addSlowRelays},
	{"full relays", 2, (*generator).addFullRelays},
	{"changing", 2, (*generator).addChangingMachines},
	{"some sites", 3, (*generator).leaveSitesOut},
	{"blinking", 2, (*generator).addBlinks},
	{"metros", 2, (*generator).splitMetros},
	{"routes", 2, (*generator).addRoutes},
	{"flow limits", 2, (*generator).addFlowLimits},
}

// HardKinds names the sorts of network that Hard draws.
func HardKinds() (names []string) {
	for _, kind := range hardKinds {
		names = append(names, kind.name)
	}
	return names
}

// Hard invents a network of 2 to 9 sites that is hard for Braid, always the same one for a seed. Seeds take the HardKinds
// in turn, and the scenario is named after its kind. Faults name machines, so run it with its own numbers of them.
func Hard(seed uint64) *Scenario {
	g := generator{Rand: rand.New(rand.NewPCG(seed, 0x68617264))}
	kind := hardKinds[seed%uint64(len(hardKinds))]
	g.Name, g.PeriodS = kind.name, generatedPeriodS
	g.addSites(kind.leastSites, int(g.oneOf(3, 4, 6)))
	g.addLinks()
	g.addJob()
	relays, hosts := int(g.oneOf(2, 4, 6)), int(g.oneOf(2, 3, 4))
	for i := range g.Sites {
		g.Sites[i].Relays, g.Sites[i].Hosts = relays, hosts
	}
	g.Job.Steps, g.Job.ComputeS = 3, 2
	kind.add(&g)
	g.About = g.describe(seed)
	return &g.Scenario
}

// paceMbps estimates the rate at which the links let a gradient be summed, so that machines can be drawn near to binding.
func (g *generator) paceMbps() float64 {
	total, poorest := 0.0, math.Inf(1)
	for _, site := range g.Sites {
		total, poorest = total+g.outboundMbps(site.Name), min(poorest, g.outboundMbps(site.Name))
	}
	return min(poorest, total/float64(2*(len(g.Sites)-1)))
}

// fairMbps estimates what one machine of a kind carries each way at that pace, when all share the work.
func (g *generator) fairMbps(kind string) float64 {
	n := float64(len(g.Sites))
	sends := g.paceMbps() * 2 * (n - 1) / n
	if kind == KindRelay {
		return 2 * sends / float64(g.Sites[0].Relays)
	}
	return sends / float64(g.Sites[0].Hosts)
}

// machines returns the targets of all of a kind, in a random order.
func (g *generator) machines(kind string) (all []string) {
	for _, site := range g.Sites {
		for n := range map[string]int{KindRelay: site.Relays, KindHost: site.Hosts}[kind] {
			all = append(all, fmt.Sprintf("%s/%s/%d", kind, site.Name, n))
		}
	}
	g.Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
	return all
}

// card returns the fault that gives a machine from low to high times its fair rate.
func (g *generator) card(kind, target string, low, high float64) Fault {
	return Fault{Do: Slow, Targets: []string{target}, Mbps: math.Ceil(g.fairMbps(kind) * g.between(low, high))}
}

func (g *generator) addSlowHosts() {
	for _, host := range g.machines(KindHost)[:1+g.IntN(3)] {
		g.Faults = append(g.Faults, g.card(KindHost, host, 0.25, 0.8))
	}
}

func (g *generator) addSlowRelays() {
	relays := g.machines(KindRelay)
	for _, relay := range relays[:1+g.IntN(len(relays)/3)] {
		g.Faults = append(g.Faults, g.card(KindRelay, relay, 0.15, 0.7))
	}
}

func (g *generator) addFullHosts()  { g.addFull(KindHost) }
func (g *generator) addFullRelays() { g.addFull(KindRelay) }

// addFull gives every machine of a kind a card that is about enough, or less. They are alike, or differ by up to a factor of two.
func (g *generator) addFull(kind string) {
	low, spread := g.between(0.5, 1), g.oneOf(1, 2)
	for _, machine := range g.machines(kind) {
		g.Faults = append(g.Faults, g.card(kind, machine, low, low*spread))
	}
}

// addStolenHosts picks a host for each step. Its kernel is ample while it has all its time.
func (g *generator) addStolenHosts() {
	const packetsPerMbit = 2 * 1e6 / 8 / 1500 // both ways
	for step, host := range g.machines(KindHost)[:g.Job.Steps] {
		g.Faults = append(g.Faults,
			Fault{Do: Packets, Targets: []string{host}, PPS: math.Ceil(g.fairMbps(KindHost) * packetsPerMbit * g.between(1.5, 3))},
			Fault{Step: step, Do: Steal, Targets: []string{host}, Pct: math.Round(g.between(50, 85)), ForS: math.Round(g.between(3, 8))})
	}
}

// addChangingMachines slows a tenth of them, and another tenth every few seconds.
func (g *generator) addChangingMachines() {
	const spanS = 60
	for at, holdS := 0.0, roundTo(g.between(1, 4), 1); at < spanS; at = roundTo(at+holdS, 1) {
		for _, kind := range []string{KindHost, KindRelay} {
			all := g.machines(kind)
			for _, machine := range all[:int(float64(len(all))/10+g.Float64())] {
				f := g.card(kind, machine, 0.25, 0.7)
				f.AfterS, f.ForS = at, holdS
				g.Faults = append(g.Faults, f)
			}
		}
	}
}

// leaveSitesOut keeps at least two in the job. In half of the networks the links among those are poor.
func (g *generator) leaveSitesOut() {
	for _, i := range g.Perm(len(g.Sites))[:1+g.IntN(len(g.Sites)-2)] {
		g.Job.Without = append(g.Job.Without, g.Sites[i].Name)
	}
	poorer := g.oneOf(1, 1, 4, 10)
	for i, l := range g.Links {
		if !slices.Contains(g.Job.Without, l.From) && !slices.Contains(g.Job.Without, l.To) {
			g.Links[i].Mbps = l.Mbps.over(poorer)
		}
	}
}

// addBlinks makes a pair of sites or two dark for a moment, again and again.
func (g *generator) addBlinks() {
	for range 1 + g.IntN(2) {
		pair, everyS, darkS := g.IntN(len(g.Links)/2), g.between(1, 3), g.between(0.1, 0.4)
		for i := 2 * pair; i < 2*pair+2; i++ {
			usual := g.Links[i].Mbps.Peak()
			g.Links[i].Mbps = nil
			for at := 0.0; at+everyS < g.PeriodS; at += everyS {
				g.Links[i].Mbps = append(g.Links[i].Mbps, Point{roundTo(at, 2), usual}, Point{roundTo(at+everyS-darkS, 2), 0})
			}
		}
	}
}

// splitMetros gives up to three sites one neighbour or two. Most often all links between two metros share the capacity that one had.
// Otherwise each sender has a haul of its own, or each link is independent, and those divide it.
func (g *generator) splitMetros() {
	const metroMbps, mostSites = 100e3, 9
	hauls, metros := g.Links, map[string][]string{}
	g.Links = nil
	for _, site := range g.Sites {
		metros[site.Name] = []string{site.Name}
	}
	for _, i := range g.Perm(len(g.Sites))[:1+g.IntN(min(len(g.Sites), 3))] {
		near, name, rtt := g.Sites[i], g.Sites[i].Name, g.oneOf(1, 2, 5)
		for _, suffix := range []string{"-b", "-c"}[:min(1+g.IntN(2), mostSites-len(g.Sites))] {
			near.Name = name + suffix
			for _, other := range metros[name] {
				g.Links = append(g.Links, Link{From: other, To: near.Name, RTTMs: rtt, Mbps: Trace{{Mbps: metroMbps}}},
					Link{From: near.Name, To: other, RTTMs: rtt, Mbps: Trace{{Mbps: metroMbps}}})
			}
			g.Sites, metros[name] = append(g.Sites, near), append(metros[name], near.Name)
		}
	}
	for _, haul := range hauls {
		senders, receivers := metros[haul.From], metros[haul.To]
		switch sort := g.Float64(); {
		case sort < 0.7:
			g.addHaul(haul, senders, receivers, 1)
		case sort < 0.85:
			for sender := range slices.Chunk(senders, 1) {
				g.addHaul(haul, sender, receivers, len(senders))
			}
		default:
			for sender := range slices.Chunk(senders, 1) {
				for receiver := range slices.Chunk(receivers, 1) {
					g.addHaul(haul, sender, receiver, len(senders)*len(receivers))
				}
			}
		}
	}
}

// addHaul links some senders to some receivers, through one of so many parts of a link's capacity.
func (g *generator) addHaul(haul Link, senders, receivers []string, parts int) {
	haul.Mbps = slices.Clone(haul.Mbps)
	for i, p := range haul.Mbps {
		haul.Mbps[i].Mbps = math.Ceil(p.Mbps / float64(parts))
	}
	if len(senders)*len(receivers) > 1 {
		haul.Via = senders[0] + "-" + receivers[0]
		g.Bottlenecks = append(g.Bottlenecks, Bottleneck{Name: haul.Via, Mbps: haul.Mbps})
		haul.Mbps = Trace{{Mbps: haul.Mbps.Peak()}}
	}
	for _, haul.From = range senders {
		for _, haul.To = range receivers {
			g.Links = append(g.Links, haul)
		}
	}
}

// addRoutes makes some links bonds, gives them congested routes, or has them spray packets.
func (g *generator) addRoutes() {
	const bond, congested, sprayed = 0, 1, 2
	sort := g.IntN(3)
	for _, l := range g.someLinks(g.allLinks(), g.between(0.2, 1)) {
		switch sort {
		case bond:
			l.RouteMbps = slices.Repeat([]Trace{{{Mbps: l.Mbps.Peak() / Routes}}}, Routes)
		case congested:
			l.RouteMbps = slices.Repeat([]Trace{{{Mbps: l.Mbps.Peak()}}}, Routes)
			l.RouteMbps[g.IntN(Routes)] = Trace{{Mbps: math.Ceil(l.Mbps.Peak() * g.between(0.1, 0.3))}}
		case sprayed:
			l.Spray, l.RoutesMs = true, g.oneOf(5, 15, 30)
		}
	}
}

// addFlowLimits polices each flow of some links, or shapes their UDP.
func (g *generator) addFlowLimits() {
	shaped := g.chance(1.0 / 3)
	for _, l := range g.someLinks(g.allLinks(), g.between(0.2, 1)) {
		if limit := math.Ceil(l.Mbps.Peak() * g.between(0.2, 0.5)); shaped {
			l.UDPMbps = limit
		} else {
			l.FlowMbps = limit
		}
	}
}
