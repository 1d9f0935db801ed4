package sim

import (
	"cmp"
	"flag"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/braid-net/braid/internal/host/collective"
	"github.com/braid-net/braid/internal/lab/scenario"
	"github.com/braid-net/braid/internal/proto/mesh"
)

var (
	callSizes  = flag.String("sizes", "", "time calls of so many bytes a site on -scenario's links, such as 4e3,1e6")
	callKinds  = flag.String("kinds", "all-reduce", "of these kinds, such as broadcast,all-gather,reduce-scatter,send")
	callGroups = flag.Int("groups", 1, "each cut into so many groups")
	callRoot   = flag.Int("root", 0, "the site that is the root, or sends")
)

// TestCalls is a measurement, not a check: docs/lab.md has its flags.
func TestCalls(t *testing.T) {
	if *callSizes == "" {
		t.Skip("give -sizes to measure")
	}
	full, err := scenario.Load(*scenarioName)
	if err != nil {
		t.Fatal(err)
	}
	sc := full.Scale(*scenarioScale)
	for kind := range strings.SplitSeq(*callKinds, ",") {
		for size := range strings.SplitSeq(*callSizes, ",") {
			t.Run(kind+" of "+size, func(t *testing.T) {
				t.Parallel()
				bytes, err := strconv.ParseFloat(size, 64)
				if err != nil {
					t.Fatal(err)
				}
				cfg := cluster(len(sc.Sites), *scaleRelays, *scaleHosts)
				cfg.laneRate = *scaleLane * bytesPerMbit
				c := beginCalls(t, cfg, sc, *scenarioStart)
				fmt.Printf("%s of %s: %v\n", kind, size, c.time(kind, int(bytes), *callGroups, *callRoot, *scaleSteps, max(*studyGap, time.Second)))
			})
		}
	}
}

// calls is a job on a scenario's links, whose steps have one kind of operation each.
type calls struct{ *bulkJob }

func beginCalls(t *testing.T, cfg config, sc *scenario.Scenario, startS float64) calls {
	cfg.link = func(from, to int) linkSpec { return linkAt(sc, from, to, startS) }
	s := &script{newWorld(scriptSeed(), cfg), t}
	s.addUplinks(sc)
	s.bootUntilReady()
	s.newStriker(sc).followTraces(func(at time.Duration) float64 { return startS + at.Seconds() })
	s.addWeather(sc)
	return calls{s.joinBulk()}
}

// timings are those of like calls, in seconds. The first call is kept apart, since it meets links that nothing has measured.
type timings struct {
	first        float64
	took, floors []float64
	bytes        float64 // first copies given to the links, over the least that is needed
}

func (m timings) mean() float64      { return meanOf(m.took) }
func (m timings) median() float64    { return slices.Sorted(slices.Values(m.took))[(len(m.took)-1)/2] }
func (m timings) overFloor() float64 { return m.mean() / meanOf(m.floors) }

func (m timings) String() string {
	return fmt.Sprintf("first %.3f s, then median %.3f, mean %.3f, worst %.3f; %.2f of the floor; bytes %.3f; %.2f",
		m.first, m.median(), m.mean(), slices.Max(m.took), m.overFloor(), m.bytes, m.took)
}

// time makes one call more than count. A send goes from the root to the next site.
func (c calls) time(kind string, size, groups, root, count int, gap time.Duration) (m timings) {
	n := int(c.sites())
	call, need := c.prepare(kind, size, groups, root)
	c.wait(2 * time.Second)
	m.first = call().Seconds()
	before := c.firstCopies()
	for range count {
		c.wait(gap)
		capacity := c.meanCapacities()
		took := call().Seconds()
		m.took, m.floors = append(m.took, took), append(m.floors, c.cutFloor(need, capacity))
	}
	least := cmp.Or(map[string]int{"all-reduce": 2 * (n - 1), "all-gather": n * (n - 1), "all-to-all": n * (n - 1), "send": 1}[kind], n-1)
	m.bytes = (c.firstCopies() - before) / float64(least*size*count)
	return m
}

// prepare returns a function that makes a call, and one that gives the bytes which must leave a set of sites.
func (c calls) prepare(kind string, size, groups, root int) (call func() time.Duration, need func(mesh.SiteSet) int) {
	n, from, to := int(c.sites()), mesh.Site(root), mesh.Site((root+1)%int(c.sites()))
	sizeIf := func(crosses bool) int {
		if crosses {
			return size
		}
		return 0
	}
	call = func() time.Duration { return c.step(size, groups, 0) }
	switch kind {
	case "all-reduce":
		c.kind, c.root, need = collective.AllReduce, 0, func(mesh.SiteSet) int { return size }
	case "broadcast":
		c.kind, c.root, need = collective.Broadcast, uint8(root), func(set mesh.SiteSet) int { return sizeIf(set.Has(from)) }
	case "all-gather":
		c.kind, c.root, need = collective.AllGather, 0, func(set mesh.SiteSet) int { return size * set.Len() }
	case "reduce-scatter":
		c.kind, c.root, need = collective.ReduceScatter, 0, func(set mesh.SiteSet) int { return size * (n - set.Len()) / n }
	case "reduce":
		c.kind, c.root, need = collective.Reduce, uint8(root), func(set mesh.SiteSet) int { return sizeIf(!set.Has(from)) }
	case "gather":
		c.kind, c.root, need = collective.Gather, uint8(root), func(set mesh.SiteSet) int { return sizeIf(!set.Has(from)) * set.Len() }
	case "scatter":
		c.kind, c.root, need = collective.Scatter, uint8(root), func(set mesh.SiteSet) int { return sizeIf(set.Has(from)) * (n - set.Len()) }
	case "all-to-all":
		c.kind, c.root, need = collective.AllToAll, 0, func(set mesh.SiteSet) int { return size * set.Len() * (n - set.Len()) }
	case "send":
		need = func(set mesh.SiteSet) int { return sizeIf(set.Has(from) && !set.Has(to)) }
		call = func() time.Duration {
			began := c.now
			c.delivered(c.addFlow(c.hostAt[from][0], c.hostAt[to][0], 0, behaviour{size: size, piece: maxPiece}, behaviour{piece: maxPiece}, false))
			return c.now - began
		}
	default:
		c.t.Fatalf("%q is no kind of call", kind)
	}
	return call, need
}

// meanCapacities returns a function that gives a link's, from now until it is first called.
func (c calls) meanCapacities() func(from, to mesh.Site) float64 {
	var sums [mesh.MaxSites][mesh.MaxSites]float64
	samples, ended := 0.0, false
	var sample func()
	sample = func() {
		if ended {
			return
		}
		for from, links := range c.links {
			for to, l := range links {
				sums[from][to] += l.capacity
			}
		}
		samples++
		c.after(50*time.Millisecond, sample)
	}
	sample()
	return func(from, to mesh.Site) float64 {
		ended = true
		return sums[from][to] / samples
	}
}

// cutFloor returns the longest that the links take to bring out of a set of sites what must leave it.
// Of more than twelve sites it tries only the smallest sets and the largest.
func (c calls) cutFloor(need func(mesh.SiteSet) int, capacityOf func(from, to mesh.Site) float64) (floor float64) {
	all := mesh.Below(int(c.sites()))
	var sets []mesh.SiteSet
	for _, site := range all.Sites() {
		sets = append(sets, mesh.SetOf(site), all&^mesh.SetOf(site))
	}
	for set := mesh.SiteSet(1); set < all && all.Len() <= 12; set++ {
		sets = append(sets, set)
	}
	for _, set := range sets {
		var capacity float64
		for _, from := range set.Sites() {
			for _, to := range (all &^ set).Sites() {
				capacity += capacityOf(from, to)
			}
		}
		floor = math.Max(floor, float64(need(set))/capacity)
	}
	return floor
}

func (c calls) firstCopies() (bytes float64) {
	for _, p := range c.live(relayRole) {
		bytes += float64(p.relay.core.Stats().Link[mesh.First])
	}
	return bytes
}
