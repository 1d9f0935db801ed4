package rate

import (
	"math"
	"slices"
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/wire"
)

// Links that share uplinks rise together, each in proportion to its backlog, until its sender's or its receiver's
// uplink is full. Every lead works that out from the same table, and keeps to its own row of the answer.

const (
	// evenWeight times the mean backlog is added to each link's, so that one with a single chunk does not take a second over it.
	evenWeight = 0.25
	// So is an even part of restWork at the site's full rate, which is all the weight there is at rest.
	restWork = 2 * time.Millisecond
	// And so are some chunks. Where a small uplink is divided among many links, a slice would wait for the one that has least to send.
	chunksWeight = 6 * wire.ChunkSize
	// A link with nothing waiting counts as using what it has been, and at least idleUse of its allotment, which it may take at any moment.
	idleUse = 0.4
	// As a step begins all of a site's links take theirs at once. So until it sends startedShare of its rate, they count as restUse.
	restUse, startedShare = 0.9, 0.25

	// An uplink with no queue is overbooked by so much, which also finds out whether it has grown.
	// Inbound needs more, since a sender knows only late what the others leave unused.
	outboundHaste, inboundHaste = 0.04, 0.08
	// A queue beyond its target is drained over drainSpan, which is about how long all senders take to hear of it.
	drainSpan = 400 * time.Millisecond
)

// claimant is one link in that reckoning.
type claimant struct {
	weight       float64
	least        float64 // the share of its allotment that it counts as using
	most, wanted float64 // rates: that it can carry, and that it would if it were allowed any
}

func (c claimant) uses(level float64) float64 {
	allowed := c.weight * level
	return min(max(min(allowed, c.wanted), c.least*allowed), c.most)
}

// queues is those at one site's uplink.
type queues struct{ out, in time.Duration }

// holding says in which directions a site's uplink is what keeps chunks waiting.
type holding struct{ out, in bool }

// heldAt reports whether the link would send more but for one of its ends, given the levels of that end and of the other.
func (c claimant) heldAt(level, other float64) bool {
	return level < other && c.wanted == c.most && c.weight*level < c.most
}

// allot returns the chunk bytes a second that each link from a site may send; 0 for one that no uplink limits.
func allot(t mesh.Table, site mesh.Site, waits []queues) (rates [mesh.MaxSites]float64, holds holding) {
	if !slices.ContainsFunc(t, func(r mesh.Row) bool { return r.Uplink != mesh.Uplink{} }) {
		return rates, holds
	}
	const rounds = 3
	n, claimants := len(t), claimantsOf(t)
	out, in := make([]float64, n), slices.Repeat([]float64{math.Inf(1)}, n)
	fillOut := func(from int) {
		out[from] = levelOf(t[from].Uplink.Out*uplinkGain(waits[from].out, outboundHaste), claimants[from*n:], 1, in)
	}
	for range rounds {
		for from := range n {
			fillOut(from)
		}
		for to := range n {
			in[to] = levelOf(t[to].Uplink.In*uplinkGain(waits[to].in, inboundHaste), claimants[to:], n, out)
		}
	}
	fillOut(int(site))
	for to := range n {
		if level := min(out[site], in[to]); !math.IsInf(level, 1) {
			rates[to] = claimants[int(site)*n+to].weight * level
		}
		holds.out = holds.out || claimants[int(site)*n+to].heldAt(out[site], in[to])
		holds.in = holds.in || claimants[to*n+int(site)].heldAt(in[site], out[to])
	}
	return rates, holds
}

// uplinkGain returns the ratio of what is allotted to an uplink's capacity.
func uplinkGain(queue time.Duration, haste float64) float64 {
	if queue < targetQueue {
		return 1 + haste*(1-float64(queue)/float64(targetQueue))
	}
	return max(1-float64(queue-targetQueue)/float64(drainSpan), 1/mostGain)
}

// claimantsOf lists the links row by row. Those that are down claim nothing.
func claimantsOf(t mesh.Table) []claimant {
	n, busy := len(t), t.Busy()
	claimants := make([]claimant, n*n)
	for from, row := range t {
		var backlog, capacity, sending, links float64
		waiting := func(to int) uint64 { return row.Work.To[to].Total() }
		if len(row.Work.Background) > 0 && !row.Work.Foreground() {
			waiting = func(to int) uint64 { return row.Work.BackgroundTo(mesh.Site(to)) }
		}
		for to, l := range row.Links {
			if t.Up(mesh.Site(from), mesh.Site(to)) {
				backlog, capacity, links = backlog+float64(waiting(to)), capacity+l.CapacityOrAssumed(), links+1
				sending += l.Rate
			}
		}
		if row.Uplink.Out > 0 {
			capacity = min(capacity, row.Uplink.Out)
		}
		least := idleUse
		if sending < startedShare*capacity {
			least = restUse
		}
		for to, l := range row.Links {
			if !t.Up(mesh.Site(from), mesh.Site(to)) {
				continue
			}
			c := claimant{least: least, most: l.CapacityOrAssumed(), wanted: l.Rate}
			c.weight = float64(waiting(to)) + (evenWeight*backlog+restWork.Seconds()*capacity)/links
			if busy && waiting(to) == 0 { // only trees spread work over every link, and those show it beforehand
				c.least *= c.weight / (c.weight + chunksWeight)
			}
			c.weight += chunksWeight
			if l.Wait > 0 {
				c.wanted = c.most
			}
			claimants[from*n+to] = c
		}
	}
	return claimants
}

// levelOf returns the level at which an uplink is full, or infinity if it never is. Its links are
// every stride'th claimant, and far has the levels of their other ends.
func levelOf(limit float64, claimants []claimant, stride int, far []float64) float64 {
	total := func(level float64) (sum float64) {
		for i, other := range far {
			if c := claimants[i*stride]; c.weight > 0 {
				sum += c.uses(min(level, other))
			}
		}
		return sum
	}
	if limit == 0 || total(math.Inf(1)) <= limit {
		return math.Inf(1)
	}
	var weights float64
	for i := range far {
		weights += claimants[i*stride].weight
	}
	low := limit / weights // it is no lower, since no link uses more than it is allowed
	for low > 0 && total(2*low) < limit {
		low *= 2
	}
	const halvings = 7
	for i, step := 0, low/2; i < halvings; i, step = i+1, step/2 {
		if total(low+step) < limit {
			low += step
		}
	}
	return low
}
