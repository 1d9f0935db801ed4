package fixed

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/braid-net/braid/internal/host/commit"
)

var seeds = flag.Int("seeds", 2200, "how many seeds TestRandomFaults runs")

// TestRandomFaults trains under faults drawn from a seed, then heals everything
// and demands progress. Replay one with -run 'TestRandomFaults/^SEED$' and a
// -seeds greater than it.
func TestRandomFaults(t *testing.T) {
	count := *seeds
	if testing.Short() {
		count /= 10
	}
	for seed := range count {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			newStorm(t, uint64(seed)).blow()
		})
	}
}

// storm is a world with an application on each host and weather between them.
type storm struct {
	*world
	calm    bool
	loss    float64
	cut     map[[2]*node]bool
	mortal  []*node
	working map[*Member]attempt
}

func newStorm(t *testing.T, seed uint64) *storm {
	shapes := [][]int{{1}, {3}, {1, 1}, {2, 2}, {1, 3}, {1, 1, 1}, {2, 1, 3}, {2, 2, 2}, {1, 2, 1, 1}, {1, 1, 1, 2, 1}, {2, 1, 1, 3, 1, 1}}
	return stormIn(newWorld(t, seed, shapes[seed%uint64(len(shapes))]...))
}

func stormIn(w *world) *storm {
	s := &storm{
		world: w,
		cut:   map[[2]*node]bool{}, working: map[*Member]attempt{},
	}
	s.route, s.react = s.weather, s.train
	s.amnesia = s.rand.IntN(3) == 0
	s.loss = []float64{0, 0.02, 0.2, 0.5}[s.rand.IntN(4)]
	for i, site := range s.rand.Perm(len(s.hosts)) {
		for id := range s.hosts[site] {
			if id > 0 || s.amnesia || i < len(s.hosts)/2 {
				s.mortal = append(s.mortal, s.at(site, id))
			}
		}
	}
	return s
}

// span draws a time up to the limit, with short ones as likely as long.
func (s *storm) span(limit time.Duration) time.Duration {
	return time.Duration(s.rand.Int64N(int64(limit) >> s.rand.IntN(8)))
}

func (s *storm) weather(from, to *node) []time.Duration {
	delays := steady(from, to)
	if s.calm {
		return delays
	}
	if s.cut[[2]*node{from, to}] || s.rand.Float64() < s.loss {
		return nil
	}
	delays[0] += s.span(100 * time.Millisecond)
	switch s.rand.IntN(20) {
	case 0:
		delays = append(delays, s.span(20*time.Second))
	case 1:
		delays[0] = s.span(20 * time.Second)
	}
	return delays
}

// train plays the application, on each step as it becomes current.
func (s *storm) train(n *node) {
	m := n.Member
	view, ok := m.View()
	current := attempt{view, m.Next()}
	if !ok || s.working[m] == current {
		return
	}
	s.working[m] = current
	do := func(delay time.Duration, action func()) {
		s.after(delay, func() {
			if n.Member != m {
				return
			}
			s.run(n, func() {
				if m.Next() == current.step {
					action()
				}
			})
		})
	}
	begin := s.span(500 * time.Millisecond)
	do(begin, func() { m.Open(s.now, current.step) })
	skew, mishap := uint64(0), s.rand.IntN(25*len(s.nodes))
	switch {
	case s.calm:
	case mishap == 0:
		skew = 1
	case mishap < 3:
		do(s.span(time.Second), func() {
			m.Abort(s.now, current.step, commit.Fault{Site: n.host.Site, Cause: commit.Requested, Detail: "no"})
		})
	case mishap < 6:
		do(s.span(patience), func() { s.expire(n) })
	}
	do(begin+s.span(500*time.Millisecond), func() { s.cast(n, skew) })
	m.Suspect(s.now)
}

func (s *storm) strike() {
	n := s.nodes[s.rand.IntN(len(s.nodes))]
	switch s.rand.IntN(8) {
	case 0: // between two groups of sites
		side := s.rand.Uint32()
		s.sever(func(from, to *node) bool { return side>>from.host.Site&1 != side>>to.host.Site&1 })
	case 1: // any links, one way
		s.sever(func(_, _ *node) bool { return s.rand.IntN(3) == 0 })
	case 2:
		deaf := s.rand.IntN(2) == 0
		s.sever(func(from, to *node) bool { return (deaf && to == n) || (!deaf && from == n) })
	case 3:
		n.wakeAt = commit.Later(n.wakeAt, s.now.Add(s.span(3*patience)))
	case 4:
		clear(s.cut)
	default:
		for i := 0; len(s.mortal) > 0 && i <= s.rand.IntN(4); i++ {
			s.crash(s.mortal[s.rand.IntN(len(s.mortal))])
		}
	}
}

func (s *storm) sever(cuts func(from, to *node) bool) {
	var links [][2]*node
	for _, from := range s.nodes {
		for _, to := range s.nodes {
			if cuts(from, to) {
				s.cut[[2]*node{from, to}] = true
				links = append(links, [2]*node{from, to})
			}
		}
	}
	s.after(s.span(5*patience), func() {
		for _, link := range links {
			delete(s.cut, link)
		}
	})
}

func (s *storm) crash(n *node) {
	if n.Member == nil {
		return
	}
	s.kill(n)
	revive := []func(*node){s.start, s.rejoin}[s.rand.IntN(2)]
	s.after(s.span(3*patience), func() { revive(n) })
}

func (s *storm) blow() {
	s.each(func(n *node) { s.after(s.span(time.Second), func() { s.start(n) }) })
	for range 20 {
		s.pass(s.span(6 * time.Second))
		s.strike()
	}
	s.calm = true
	s.await("the dead and the sleeping", 4*patience, func(*node) bool {
		return !slices.ContainsFunc(s.nodes, func(n *node) bool { return n.Member == nil || n.wakeAt.After(s.now) })
	})
	for slices.ContainsFunc(s.nodes, func(n *node) bool { return n.Member == nil }) {
		s.step()
	}
	var most uint64
	s.each(func(n *node) { most = max(most, n.Commits()) })
	s.await("progress, or the news that the job is lost", time.Minute, func(n *node) bool {
		return n.Commits() >= most+3 || n.Err() != nil
	})
	if slices.ContainsFunc(s.nodes, func(n *node) bool { return n.Err() != nil }) {
		s.await("all to give up", time.Minute, func(n *node) bool { return n.Err() == commit.ErrLost })
	}
}
