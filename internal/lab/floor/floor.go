// Package floor puts a scenario to package least. [Least] counts all that the scenario says. [Seconds], the floor,
// counts only the capacities between the sites, for raw bytes. Both are the same at every scale.
package floor

import (
	"fmt"
	"math"

	"github.com/braid-net/braid/internal/lab/scenario"
	"github.com/braid-net/braid/internal/ops/least"
)

// Family is a class of schedules.
type Family string

const (
	// Trees is any mix of reduce and broadcast trees: the floor proper.
	Trees Family = "trees"
	// Ring is one ring, in the sites' listed order, over any relay paths.
	Ring Family = "ring"
	// Direct is the best ring order on direct links. It ignores site uplinks.
	Direct Family = "direct"
	// Streams is the scenario's plain streams alone, over any relay paths.
	Streams Family = "streams"
)

// Seconds returns the floor of a step that begins at startS on the traces'
// clock: 0 if it has no work of that family, +Inf if it needs over ten minutes.
func Seconds(sc *scenario.Scenario, family Family, startS float64) float64 {
	n, bytes := len(sc.Sites), float64(sc.Job.Bytes)
	ringBytes := bytes * 2 * float64(n-1) / float64(n)
	mean := func(spanS float64) least.Network { return meanNetwork(sc, nil, startS, spanS) }
	var work least.Work
	switch family {
	case Trees:
		work = least.AllReduce{Sites: placesOf(sc, sc.Sites), Bytes: bytes}
	case Ring:
		var hops least.Streams
		for i := range n {
			hops = append(hops, least.Stream{From: i, To: (i + 1) % n, Bytes: ringBytes})
		}
		work = hops
	case Streams:
		work = streamsOf(sc)
	case Direct:
		if ringBytes == 0 {
			return 0
		}
		return least.Span(func(spanS float64) float64 {
			_, slowest := widestRing(mean(spanS))
			return ringBytes / slowest
		})
	default:
		panic(fmt.Sprintf("floor: unknown family %q", family))
	}
	t := least.Over(mean, work)
	return t.Seconds - t.TripS
}

// BestRing returns the order of sites whose slowest direct link is the fastest,
// on average over spanS seconds from startS; nil if no ring has all its links.
func BestRing(sc *scenario.Scenario, startS, spanS float64) []int {
	order, _ := widestRing(meanNetwork(sc, nil, startS, spanS))
	return order
}

// Step is one step of a scenario.
type Step struct {
	StartS float64 // on the traces' clock
	// BeganS is when each step began, up to this one, on any one clock. It places the faults.
	BeganS  []float64
	Members []scenario.Site
	Shrink  float64 // see least.Shrink
}

// Least returns the least time of a step's job, or of its streams if there is no job.
func Least(sc *scenario.Scenario, step Step) least.Time {
	faults := spellsOf(sc, step.BeganS)
	return least.Over(func(spanS float64) least.Network { return meanNetwork(sc, faults, step.StartS, spanS) }, workOf(sc, step))
}

// Cost returns the least that a step costs if it may take a share longer than its least time. Links count at their means over the time allowed.
func Cost(sc *scenario.Scenario, step Planned, slowdown float64) float64 {
	spanS := (step.Seconds - step.TripS) * (1 + slowdown)
	if !(spanS > 0) || math.IsInf(spanS, 1) {
		return 0
	}
	return least.Cost(meanNetwork(sc, spellsOf(sc, step.BeganS), step.StartS, spanS), workOf(sc, step.Step), slowdown)
}

func workOf(sc *scenario.Scenario, step Step) least.Work {
	if sc.Job.Bytes == 0 {
		return streamsOf(sc)
	}
	job := least.AllReduce{Sites: placesOf(sc, step.Members), Bytes: step.Shrink * float64(sc.Job.Bytes), LateS: map[int]float64{}}
	for _, i := range job.Sites {
		job.LateS[i] = sc.Lateness(len(step.BeganS)-1, sc.Sites[i].Name).Seconds()
	}
	return job
}

func placesOf(sc *scenario.Scenario, sites []scenario.Site) (places []int) {
	for _, site := range sites {
		i, _ := sc.SiteIndex(site.Name)
		places = append(places, i)
	}
	return places
}

func streamsOf(sc *scenario.Scenario) (all least.Streams) {
	for _, s := range sc.Streams {
		from, _ := sc.SiteIndex(s.From)
		to, _ := sc.SiteIndex(s.To)
		all = append(all, least.Stream{From: from, To: to, Bytes: float64(s.Bytes)})
	}
	return all
}
