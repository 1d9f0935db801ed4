package planner

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
)

// hub is a site with three links of 4 Gbit/s behind a shared uplink.
type hub struct {
	*estimator
	rng       *rand.Rand
	now       time.Time
	table     mesh.Table
	receiving bool
}

func newHub(receiving bool) *hub {
	h := &hub{estimator: newEstimator(4), rng: rand.New(rand.NewPCG(1, 1)), now: epoch, table: newTable(4), receiving: receiving}
	for far := 1; far < 4; far++ {
		connect(h.table, 0, far, 4, 50)
	}
	return h
}

// load fills the first few links for a time, and returns the uplink that is
// then believed in and the first link's capacity, in Gbit/s.
func (h *hub) load(links int, uplinkGbps float64, span time.Duration) (uplink, first float64) {
	var net *network
	for end := h.now.Add(span); h.now.Before(end); h.now = h.now.Add(100 * time.Millisecond) {
		for far := 1; far < 4; far++ {
			link := &h.table[0].Links[far]
			if h.receiving {
				link = &h.table[far].Links[0]
			}
			link.Full, link.Rate = far <= links, 0
			if link.Full {
				share := min(4, uplinkGbps/float64(links)) * gigabit
				link.Capacity, link.Rate = noisy(h.rng, share, 0.07), noisy(h.rng, share, 0.05)
			}
		}
		net = h.update(h.now, h.table)
	}
	if h.receiving {
		return net.uplink[net.sites] / gigabit, net.capacity[net.link(1, 0)] / gigabit
	}
	return net.uplink[0] / gigabit, net.capacity[net.link(0, 1)] / gigabit
}

func (h *hub) learn(t *testing.T) {
	var uplink, first float64
	for range 2 {
		h.load(1, 6, time.Second)
		uplink, first = h.load(3, 6, time.Second)
	}
	if math.Abs(uplink-6) > 0.4 || math.Abs(first-4) > 0.4 {
		t.Fatalf("believes in an uplink of %.1f Gbit/s and a link of %.1f", uplink, first)
	}
}

func TestUplinkIsLearntAndUnlearnt(t *testing.T) {
	for _, receiving := range []bool{false, true} {
		h := newHub(receiving)
		h.learn(t)
		if uplink, _ := h.load(3, 20, 100*time.Millisecond); uplink != 0 {
			t.Error("an uplink outlived more traffic than it allows")
		}
		h.learn(t)
		if _, first := h.load(1, 1, 100*time.Millisecond); first > 1.1 {
			t.Errorf("a link that fell on its own still counts as %.1f Gbit/s", first)
		}
		if uplink, _ := h.load(0, 0, 2*uplinkMemory); uplink != 0 {
			t.Error("an uplink outlived its evidence")
		}
	}
}

// Every link is full during each step and swings on its own, and the links
// start and stop at different times.
func TestUplinksAreHardlyEverInvented(t *testing.T) {
	believed, asked := 0, 0
	for seed := range uint64(8) {
		b, a := countInventedUplinks(seed)
		believed, asked = believed+b, asked+a
	}
	t.Logf("believed in an uplink %d times of %d", believed, asked)
	if believed > asked/2000 {
		t.Error("too many")
	}
}

func countInventedUplinks(seed uint64) (believed, asked int) {
	const steps, ticksPerStep, tick = 300, 250, 100 * time.Millisecond
	rng, peak, table := rand.New(rand.NewPCG(seed, 1)), continents(), continents()
	e, now := newEstimator(len(peak)), epoch
	var share [6][6]float64
	var start, stop [6][6]int
	for i := range steps * ticksPerStep {
		now = now.Add(tick)
		eachLink(table, func(from, to int, link *mesh.Link) {
			if i == 0 || rng.Float64() < tick.Seconds()/11 {
				share[from][to] = swing(rng)
			}
			if i%ticksPerStep == 0 {
				start[from][to], stop[from][to] = rng.IntN(4), 20+rng.IntN(8)
			}
			link.Full, link.Rate = i%ticksPerStep >= start[from][to] && i%ticksPerStep < stop[from][to], 0
			if link.Full {
				capacity := peak[from].Links[to].Capacity * share[from][to]
				link.Capacity, link.Rate = noisy(rng, capacity, 0.1), noisy(rng, capacity, 0.1)
			}
		})
		if i%ticksPerStep > 30 {
			continue
		}
		for _, limit := range e.update(now, table).uplink {
			asked++
			if limit > 0 {
				believed++
			}
		}
	}
	return believed, asked
}
