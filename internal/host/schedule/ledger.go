package schedule

import (
	"math"
	"slices"
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
)

type dealt struct {
	at    time.Time
	trees *Trees
	bytes float64
}

type ledger struct {
	network
	at     time.Time
	log    []dealt
	finish []float64 // by pipe
}

func (s *Scheduler) revise(now time.Time) {
	l := &s.ledger
	table := s.Table(now)
	l.network, l.at = newNetwork(table, s.sites), now
	l.finish = make([]float64, len(l.pipes))
	l.log = slices.DeleteFunc(l.log, func(d dealt) bool { return now.Sub(d.at) > time.Second })
	var lag [mesh.MaxSites]float64
	for rank, site := range s.sites {
		lag[rank] = min(table[site].Age.Seconds()+now.Sub(s.access.TableAt).Seconds()+l.flight(0, rank)+X("lag", 0.02), 0.5)
	}
	w, smith := X("smith", 0.8), X("smith", 0.8) > 0
	for _, d := range l.log {
		age := now.Sub(d.at).Seconds()
		for rank := range l.ranks {
			if rank == d.trees.Root || !smith {
				continue
			}
			if age < lag[rank] {
				for _, p := range l.edge(rank, int(d.trees.Reduce[rank])).pipes {
					l.finish[p] += w * l.pipes[p].seconds(d.bytes)
				}
			}
			if from := int(d.trees.Spread[rank]); age < lag[from] {
				for _, p := range l.edge(from, rank).pipes {
					l.finish[p] += w * l.pipes[p].seconds(d.bytes)
				}
			}
		}
	}
	seen := make([]bool, len(l.pipes))
	for i, e := range l.edges {
		for _, p := range e.pipes {
			if !seen[p] {
				seen[p] = true
				l.finish[p] += l.pipes[p].seconds(l.pipes[p].backlog) + X("rtt", 0.75)*l.pipes[p].rtt.Seconds() - w*lag[i/l.ranks]
			}
		}
	}
}

// Booked returns the planned trees, mended by the leader's own ledger.
func (s *Scheduler) Booked(now time.Time, bytes float64, last bool) *Trees {
	l := &s.ledger
	if now.Sub(l.at) > 20*time.Millisecond {
		s.revise(now)
	}
	tau, hop := X("tau", 0.15), X("hopc", 0.3)
	if last {
		tau, hop = X("ltau", tau), X("lhop", hop)
	}
	n := l.ranks
	var cost [mesh.MaxSites][mesh.MaxSites]float64
	t := s.Next(now, false)
	for a := range n {
		for b := range n {
			for _, p := range l.edge(a, b).pipes {
				cost[a][b] += math.Exp(min(l.finish[p]+l.pipes[p].seconds(bytes)/2, 5)/tau) * math.Pow(l.pipes[p].seconds(bytes), X("capw", 0))
			}
		}
	}
	both := [2][]mesh.Site{slices.Clone(t.Reduce), slices.Clone(t.Spread)}
	for phase, parents := range both {
		edge := func(child, parent int) float64 {
			if phase == summing {
				return cost[child][parent]
			}
			return cost[parent][child]
		}
		height := func() (most float64) {
			for r := range n {
				var h float64
				for k, v := 0, r; v != t.Root; k, v = k+1, int(parents[v]) {
					if k > n {
						return math.Inf(1)
					}
					h += 0.04 + l.flight(v, int(parents[v]))
				}
				most = max(most, h)
			}
			return most
		}
		for child := range n {
			if child == t.Root {
				continue
			}
			best, h0 := parents[child], height()
			least := edge(child, int(best)) / X("margin", 1.5)
			for other := range n {
				parents[child] = mesh.Site(other)
				if other == child {
					continue
				}
				if c := edge(child, other) * math.Exp(hop*(height()-h0)/tau); c < least {
					best, least = mesh.Site(other), c
				}
			}
			parents[child] = best
		}
	}
	t = t.WithParents(both[0], both[1])
	l.log = append(l.log, dealt{now, t, bytes})
	for rank := range n {
		if rank != t.Root {
			for _, p := range slices.Concat(l.edge(rank, int(t.Reduce[rank])).pipes, l.edge(int(t.Spread[rank]), rank).pipes) {
				l.finish[p] += X("smith", 0.8) * l.pipes[p].seconds(bytes)
			}
		}
	}
	return t
}
