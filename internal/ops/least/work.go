package least

import (
	"fmt"
	"math"
)

func boundBy(seconds float64, kind, format string, args ...any) Time {
	return Time{Seconds: seconds, Binding: []Limit{{kind, fmt.Sprintf(format, args...), 1}}}
}

// blocked returns +Inf and the reason if some streams cannot be carried at all, and else no time.
func (g *graph) blocked(streams Streams) Time {
	p := g.paths(func(link) float64 { return 1 })
	for _, s := range streams {
		from, to := g.sites[s.From], g.sites[s.To]
		if math.IsInf(p.cost[s.From][s.To], 1) {
			return boundBy(math.Inf(1), "path", "no path from %s to %s", from.Name, to.Name)
		}
		for _, end := range []site{from, to} {
			if each, _ := totals(end.Hosts); each == 0 {
				return boundBy(math.Inf(1), "hosts", "hosts of %s", end.Name)
			}
		}
	}
	return Time{}
}

// pairs returns a byte for each pair of the job's sites, since each site's input must reach every other.
func (a AllReduce) pairs() (all Streams) {
	for _, from := range a.Sites {
		for _, to := range a.Sites {
			if from != to {
				all = append(all, Stream{from, to, 1})
			}
		}
	}
	return all
}

func (a AllReduce) trip(p *paths) float64 { return a.pairs().trip(p) }

func (a AllReduce) bound(g *graph) Time {
	if a.Bytes == 0 || len(a.Sites) < 2 {
		return Time{}
	}
	t := g.blocked(a.pairs())
	if t.Seconds > 0 {
		return t
	}
	t = g.pack(a.Bytes, func(price []float64) []float64 { return g.cheapestTrees(price, a.Sites) })
	for _, i := range a.Sites {
		s := g.sites[i]
		for id, host := range s.Hosts {
			if _, both := host.rates(); 2*host.Owns*a.Bytes/both > t.Seconds {
				t = boundBy(2*host.Owns*a.Bytes/both, "host", "host %s/%d, for its own shards", s.Name, id)
			}
		}
		// The others can sum meanwhile, but a late site's input must still leave, and the result come in.
		rate := min(orNoLimit(s.Out), orNoLimit(s.In), g.total(func(l link) bool { return l.From == i }), g.total(func(l link) bool { return l.To == i }))
		if late := a.LateS[i]; late > 0 && late+a.Bytes/rate > t.Seconds {
			t = boundBy(late+a.Bytes/rate, "late", "late entry of %s", s.Name)
		}
	}
	return t
}

// wanted returns the streams that cross a link, and their bytes in all.
func (s Streams) wanted() (some Streams, bytes float64) {
	for _, stream := range s {
		if stream.Bytes > 0 && stream.From != stream.To {
			some, bytes = append(some, stream), bytes+stream.Bytes
		}
	}
	return some, bytes
}

func (s Streams) trip(p *paths) (longest float64) {
	s, _ = s.wanted()
	for _, stream := range s {
		longest = max(longest, p.cost[stream.From][stream.To])
	}
	return longest
}

func (s Streams) bound(g *graph) Time {
	s, bytes := s.wanted()
	if t := g.blocked(s); t.Seconds > 0 || bytes == 0 {
		return t
	}
	return g.pack(bytes, func(price []float64) []float64 {
		p, load := g.cheapestPaths(price), make([]float64, len(price))
		for _, stream := range s {
			p.carry(load, stream.From, stream.To, stream.Bytes/bytes)
		}
		return load
	})
}
