package floor

import (
	"cmp"
	"math"
	"slices"

	"github.com/braid-net/braid/internal/lab/scenario"
	"github.com/braid-net/braid/internal/ops/least"
)

const (
	bytesPerMbit = 125e3
	packetBytes  = 1500
)

// spell is a fault at one target, with its times in seconds from a step's start.
type spell struct {
	scenario.Fault
	scenario.Target
	fromS, untilS float64
}

type spells []spell

// spellsOf returns the faults that have not ended when the last of some steps begins.
func spellsOf(sc *scenario.Scenario, beganS []float64) (all spells) {
	for _, f := range sc.Faults {
		if f.Step >= len(beganS) {
			continue
		}
		from := beganS[f.Step] + f.AfterS - beganS[len(beganS)-1]
		for _, name := range f.Targets {
			target, _ := scenario.ParseTarget(name) // the scenario is valid
			if until := from + cmp.Or(f.ForS, math.Inf(1)); until > 0 {
				all = append(all, spell{f, target, from, until})
			}
		}
	}
	return all
}

func (s spells) on(target func(scenario.Target) bool) (some spells) {
	for _, one := range s {
		if target(one.Target) {
			some = append(some, one)
		}
	}
	return some
}

// mean averages a rate over a span, piece by piece. Where a fault stops its target altogether, the rate is 0.
func (s spells) mean(spanS float64, rate func(ill scenario.Illness, fromS, lengthS float64) float64) (mean float64) {
	for at := 0.0; at < spanS; {
		ill, next, stopped := scenario.Illness{}, spanS, false
		for _, one := range s {
			if at < one.fromS {
				next = min(next, one.fromS)
			} else if at < one.untilS {
				next, stopped = min(next, one.untilS), stopped || one.stops()
				ill.Add(one.Fault)
			}
		}
		if !stopped {
			mean += rate(ill, at, next-at) * ((next - at) / spanS)
		}
		at = next
	}
	return mean
}

func (s spell) stops() bool {
	return slices.Contains([]string{scenario.Kill, scenario.Pause, scenario.Isolate, scenario.PowerLoss, scenario.Cut}, s.Do)
}

// meanNetwork gives each link its mean goodput over a window: capacity less random loss, or half that beside tenants.
func meanNetwork(sc *scenario.Scenario, faults spells, startS, spanS float64) (n least.Network) {
	for _, site := range sc.Sites {
		uplink := site.WANMbps * bytesPerMbit
		hosts := meanMachines(faults, scenario.KindHost, site.Name, site.Hosts, spanS)
		if hosts != nil && sc.Job.Bytes > 0 && !sc.Job.Dealt {
			for ring, size := range scenario.Sizes(sc.Job.Bytes, sc.Job.Rings, sc.Job.Skew, 1) {
				hosts[ring%len(hosts)].Owns += float64(size) / float64(sc.Job.Bytes)
			}
		}
		n.Sites = append(n.Sites, least.Site{Name: site.Name, Out: uplink, In: uplink, Hosts: hosts,
			Relays: meanMachines(faults, scenario.KindRelay, site.Name, site.Relays, spanS)})
	}
	for _, b := range sc.Bottlenecks {
		n.Bottlenecks = append(n.Bottlenecks, least.Bottleneck{Name: b.Name, Rate: b.Mbps.Mean(startS, spanS, sc.PeriodS) * bytesPerMbit})
	}
	for i, l := range sc.Links {
		if via, ok := sc.BottleneckIndex(l.Via); ok {
			n.Bottlenecks[via].Links = append(n.Bottlenecks[via].Links, i)
		}
		from, _ := sc.SiteIndex(l.From)
		to, _ := sc.SiteIndex(l.To)
		own := faults.on(func(t scenario.Target) bool { return t.Site == l.From && t.To == l.To })
		rate := own.mean(spanS, func(ill scenario.Illness, fromS, lengthS float64) float64 {
			return meanMbps(l, startS+fromS, lengthS, sc.PeriodS) * (1 - ill.Loss)
		}) * (1 - l.LossPct/100) * bytesPerMbit
		if sc.HasTenant(l) {
			rate /= 2
		}
		n.Links = append(n.Links, least.Link{From: from, To: to, Rate: rate, DelayS: l.RTTMs / 2e3, Price: l.CostPerGB})
	}
	return n
}

// meanMbps returns what a link and its routes can pass. Limits on each flow or on UDP take nothing from that, since there can be more flows, and TCP.
func meanMbps(l scenario.Link, startS, spanS, periodS float64) float64 {
	whole, routes := l.Mbps.Mean(startS, spanS, periodS), 0.0
	if len(l.RouteMbps) == 0 {
		return whole
	}
	for _, route := range l.RouteMbps {
		routes += route.Mean(startS, spanS, periodS)
	}
	return min(whole, routes)
}

// meanMachines returns nil if no fault touches any of them. One that has no limit for a moment has none on average.
func meanMachines(faults spells, kind, site string, count int, spanS float64) (machines []least.Machine) {
	faults = faults.on(func(t scenario.Target) bool { return t.Site == site && (t.Kind == kind || t.Kind == scenario.KindSite) })
	if faults == nil {
		return nil
	}
	for id := range count {
		own := faults.on(func(t scenario.Target) bool { return t.Names(kind, site, id, count) })
		mean := func(limit func(scenario.Illness) float64) float64 {
			return own.mean(spanS, func(ill scenario.Illness, _, _ float64) float64 {
				return cmp.Or(limit(ill), math.Inf(1)) * (1 - ill.Stolen)
			})
		}
		card := mean(func(ill scenario.Illness) float64 { return ill.Mbps * bytesPerMbit })
		kernel := mean(func(ill scenario.Illness) float64 { return ill.PPS * packetBytes })
		machines = append(machines, least.Machine{Card: card, Kernel: kernel, Down: card == 0})
	}
	return machines
}
