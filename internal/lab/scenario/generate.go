package scenario

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
)

const (
	generatedPeriodS = 300
	maxGeneratedRTT  = 250
)

// city is a place for a generated site.
type city struct {
	name                string
	latitude, longitude float64
}

var cities = []city{
	{"oregon", 45.8, -119.7}, {"virginia", 39.0, -77.5}, {"iowa", 41.3, -95.9}, {"montreal", 45.5, -73.6},
	{"dallas", 32.8, -96.8}, {"sao-paulo", -23.5, -46.6}, {"santiago", -33.4, -70.7}, {"dublin", 53.3, -6.3},
	{"frankfurt", 50.1, 8.7}, {"stockholm", 59.3, 18.1}, {"madrid", 40.4, -3.7}, {"cape-town", -33.9, 18.4},
	{"dubai", 25.2, 55.3}, {"mumbai", 19.1, 72.9}, {"singapore", 1.4, 103.8}, {"tokyo", 35.7, 139.7},
	{"seoul", 37.6, 127.0}, {"taipei", 25.0, 121.6}, {"sydney", -33.9, 151.2}, {"auckland", -36.8, 174.8},
}

// GenerateCalm invents a scenario, always the same one for a seed: 3 to 12 unequal
// sites, and often missing links, shared uplinks, sub-second swings or skewed
// shards. Links come in both directions, never reach zero, and join all sites.
func GenerateCalm(seed uint64) *Scenario {
	g := generator{Rand: rand.New(rand.NewPCG(seed, 0x6272616964))}
	g.Name, g.PeriodS = fmt.Sprintf("generated-%d", seed), generatedPeriodS
	g.addSites(3, 12)
	g.addLinks()
	g.fitMachine()
	g.addUplinks()
	g.addJob()
	g.About = g.describe(seed)
	return &g.Scenario
}

func (g *generator) describe(seed uint64) string {
	n, uplinks := len(g.Sites), 0
	for _, site := range g.Sites {
		if site.WANMbps > 0 {
			uplinks++
		}
	}
	return fmt.Sprintf("Generated from seed %d: %d sites, %d of %d pairs linked, %d behind shared uplinks.",
		seed, n, len(g.Links)/2, n*(n-1)/2, uplinks)
}

type generator struct {
	*rand.Rand
	Scenario
	places []city
	wealth []float64 // how well each site is connected, up to 1
}

func (g *generator) between(low, high float64) float64 { return low + (high-low)*g.Float64() }
func (g *generator) chance(p float64) bool             { return g.Float64() < p }

func (g *generator) oneOf(choices ...float64) float64 { return choices[g.IntN(len(choices))] }

// roundTo rounds to a number of decimal places, which may be negative.
func roundTo(v float64, places int) float64 {
	if places < 0 {
		return math.Round(v/math.Pow10(-places)) * math.Pow10(-places)
	}
	return math.Round(v*math.Pow10(places)) / math.Pow10(places)
}

func (g *generator) addSites(least, most int) {
	for _, i := range g.Perm(len(cities))[:least+g.IntN(most-least+1)] {
		g.places = append(g.places, cities[i])
	}
	// Anyone listing sites for a ring would go around the globe.
	slices.SortFunc(g.places, func(a, b city) int { return int(10 * (a.longitude - b.longitude)) })
	for _, place := range g.places {
		g.Sites = append(g.Sites, Site{Name: place.name, Relays: 4 * (1 + g.IntN(10)), Hosts: 8 << g.IntN(4)})
		g.wealth = append(g.wealth, g.between(0.4, 1))
	}
}

func (g *generator) addLinks() {
	var missing, flicker float64
	if g.chance(0.6) {
		missing = g.between(0.1, 0.6)
	}
	if g.chance(0.5) {
		flicker = g.between(0.1, 0.3)
	}
	for b := 1; b < len(g.Sites); b++ {
		// Each site keeps a link to an earlier one, so all are joined.
		anchor := g.IntN(b)
		for a := range b {
			if a != anchor && g.chance(missing) {
				continue
			}
			// Light in fibre makes a round trip of 100 km in a millisecond; cables wander.
			rtt := math.Round(min(maxGeneratedRTT, 8+kilometres(g.places[a], g.places[b])/100*g.between(1.1, 1.7)))
			far := rtt / maxGeneratedRTT
			peak := 10000 * math.Sqrt(g.wealth[a]*g.wealth[b]) * (1 - 0.6*far) * g.between(0.4, 1.4)
			for _, ends := range [][2]int{{a, b}, {b, a}} {
				g.Links = append(g.Links, Link{
					From: g.Sites[ends[0]].Name, To: g.Sites[ends[1]].Name, RTTMs: rtt,
					LossPct: roundTo(0.1+1.9*far*g.Float64(), 1),
					Mbps:    g.trace(min(10000, max(1000, peak*g.between(0.8, 1.2))), g.chance(flicker)),
				})
			}
		}
	}
}

// trace draws a capacity that other tenants take a little of most of the time,
// and most of now and then.
func (g *generator) trace(peak float64, flickers bool) Trace {
	meanHoldS := g.between(8, 30)
	var trace Trace
	for at := 0.0; at < generatedPeriodS; {
		share := g.between(0.6, 1)
		if g.chance(0.2) {
			share = g.between(0.15, 0.4)
		}
		trace = append(trace, Point{at, roundTo(peak*share, -1)})
		hold := 1 + meanHoldS*g.ExpFloat64()
		if flickers {
			hold = g.between(0.2, 1)
		}
		at = roundTo(at+hold, 1)
	}
	return trace
}

// fitMachine slows the links of a large mesh until together they carry about as
// much as the fastest standard scenario. Otherwise a run on one machine would
// measure its processors rather than the schedule.
func (g *generator) fitMachine() {
	const mostMbps = 170e3
	var total float64
	for _, site := range g.Sites {
		total += g.outboundMbps(site.Name)
	}
	for _, l := range g.Links {
		for i, p := range l.Mbps {
			l.Mbps[i].Mbps = max(10, roundTo(p.Mbps*min(1, mostMbps/total), -1))
		}
	}
}

// addUplinks caps some sites below the sum of their links.
func (g *generator) addUplinks() {
	if g.chance(0.5) {
		return
	}
	for i, site := range g.Sites {
		if g.chance(0.4) {
			g.Sites[i].WANMbps = roundTo(g.outboundMbps(site.Name)*g.between(0.5, 0.9), -1)
		}
	}
}

func (g *generator) outboundMbps(site string) (sum float64) {
	for _, l := range g.Links {
		if l.From == site {
			sum += l.Mbps.Mean(0, g.PeriodS, g.PeriodS)
		}
	}
	return sum
}

// addJob sizes the gradient so that a step needs a few seconds, as in the
// standard scenarios, and so that a step's bytes in all stay near theirs.
func (g *generator) addJob() {
	const bytesPerMbit, stepBytes = 125e3, 30e9
	poorest := math.Inf(1)
	for _, site := range g.Sites {
		poorest = min(poorest, g.outboundMbps(site.Name))
		if site.WANMbps > 0 {
			poorest = min(poorest, site.WANMbps)
		}
	}
	size := min(poorest*bytesPerMbit*g.between(1.5, 3), stepBytes/float64(2*(len(g.Sites)-1)))
	g.Job = Job{
		Bytes: int64(roundTo(size, -7)), DType: []string{"f32", "f32", "bf16", "f16"}[g.IntN(4)],
		Rings: 64 << g.IntN(4), Steps: 8, ComputeS: math.Round(g.between(5, 25)),
	}
	if g.chance(0.5) {
		g.Job.Skew = roundTo(g.between(0.3, 1.3), 1)
	}
}

// kilometres returns the great-circle distance between two cities.
func kilometres(a, b city) float64 {
	const earthRadius, radian = 6371, math.Pi / 180
	sinA, cosA := math.Sincos(a.latitude * radian)
	sinB, cosB := math.Sincos(b.latitude * radian)
	return earthRadius * math.Acos(sinA*sinB+cosA*cosB*math.Cos((a.longitude-b.longitude)*radian))
}

// Format returns s as a file, with one line for each site, link, stream and fault.
func (s *Scenario) Format() ([]byte, error) {
	indented, err := json.MarshalIndent(s, "", " ")
	if err != nil {
		return nil, fmt.Errorf("write scenario: %w", err)
	}
	var file []byte
	for line := range bytes.Lines(indented) {
		// Only the top two levels get lines of their own.
		text := bytes.TrimSpace(line)
		depth := bytes.Index(line, text)
		if len(file) > 0 && (depth < 2 || (depth == 2 && text[0] != '}')) {
			file = append(append(file, '\n'), line[:depth]...)
		} else if bytes.HasSuffix(file, []byte(",")) {
			file = append(file, ' ')
		}
		file = append(file, text...)
	}
	return append(file, '\n'), nil
}
