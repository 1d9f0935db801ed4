package schedule

import (
	"math"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
)

// X is an experiment's setting.
func X(name string, otherwise float64) float64 {
	if v, ok := xs[name]; ok {
		return v
	}
	return otherwise
}

var xs = func() map[string]float64 {
	m := map[string]float64{}
	for _, kv := range strings.Split(os.Getenv("BX"), ",") {
		k, v, _ := strings.Cut(kv, "=")
		m[k], _ = strconv.ParseFloat(v, 64)
	}
	return m
}()

const (
	up = iota
	down
)

const mostSlots = 128

var never = float32(1e30)

// curve is a cost by slot.
type curve []float32

// part is some slices' trees, and the slot in which each edge is crossed.
type part struct {
	root         int
	parent, slot [2][mesh.MaxSites]uint8
}

type calendar struct {
	network
	slots   int
	span    float64 // of a slot
	bytes   float64 // of a part
	parts   []part
	length  []int     // by edge, in slots
	offsets [][]int   // by edge and pipe
	each    []float32 // by pipe: the share of a slot that a part takes
	used    []curve   // by pipe
	price   []curve
	cost    [2][]curve // by phase and parent*ranks+child, outward
	// scratch
	sub, via, outside [2][]curve
	random            uint64
}

func curves(n, slots int) []curve {
	all, flat := make([]curve, n), make(curve, n*(slots+1))
	for i := range all {
		all[i] = flat[i*(slots+1):][:slots+1]
	}
	return all
}

func newCalendar(w network, slots, parts int, bytes float64) *calendar {
	c := &calendar{network: w, slots: slots, bytes: bytes / float64(parts), parts: make([]part, parts)}
	c.used, c.price, c.each = curves(len(w.pipes), slots), curves(len(w.pipes), slots), make([]float32, len(w.pipes))
	for ph := range 2 {
		c.cost[ph], c.sub[ph], c.via[ph], c.outside[ph] = curves(w.ranks*w.ranks, slots), curves(w.ranks, slots), curves(w.ranks, slots), curves(w.ranks, slots)
	}
	c.length, c.offsets = make([]int, len(w.edges)), make([][]int, len(w.edges))
	for i := range c.parts {
		c.parts[i].root = -1
	}
	return c
}

func (c *calendar) edgeOf(ph, parent, child int) int {
	if ph == up {
		return child*c.ranks + parent
	}
	return parent*c.ranks + child
}

func (c *calendar) setSpan(span float64) {
	c.span = span
	for e := range c.edges {
		delay := 0.0
		c.offsets[e] = c.offsets[e][:0]
		for _, p := range c.edges[e].pipes {
			c.offsets[e] = append(c.offsets[e], int(delay/span))
			delay += c.pipes[p].rtt.Seconds() / 2
		}
		c.length[e] = int((delay+X("hop", 0.02))/span) + 1
	}
	for p := range c.pipes {
		c.each[p] = float32(c.pipes[p].seconds(c.bytes) / span)
		clear(c.used[p])
		for s := range c.slots {
			c.add(p, s, 0)
		}
	}
	for i := range c.parts {
		c.book(&c.parts[i], 1)
	}
}

var steep = int(X("steep", 3))

func (c *calendar) add(p, slot int, parts float32) {
	c.used[p][slot] += parts * c.each[p]
	u := min(c.used[p][slot]+c.each[p]/2, 20)
	for range steep {
		u *= u
	}
	c.price[p][slot] = u * c.each[p]
}

func (c *calendar) book(t *part, sign float32) {
	for ph := range 2 {
		for v := 0; v < c.ranks && t.root >= 0; v++ {
			if v != t.root {
				e := c.edgeOf(ph, int(t.parent[ph][v]), v)
				for i, p := range c.edges[e].pipes {
					c.add(p, min(int(t.slot[ph][v])+c.offsets[e][i], c.slots-1), sign)
				}
			}
		}
	}
}

// quote fills in the edges' costs.
func (c *calendar) quote() {
	for a := range c.ranks {
		for b := range c.ranks {
			e := a*c.ranks + b
			if a == b {
				continue
			}
			n := max(c.slots-c.length[e]+1, 0)
			out, in := c.cost[down][e][:n], c.cost[up][b*c.ranks+a][:n]
			c.cost[down][e], c.cost[up][b*c.ranks+a] = out, in
			clear(out)
			for i, p := range c.edges[e].pipes {
				for s, price := range c.price[p][min(c.offsets[e][i], c.slots):][:n] {
					out[s] += price
				}
			}
			for s, cost := range out {
				in[n-1-s] = cost
			}
		}
	}
}

// gather works out sub and via for v's subtree, without skip's.
func (c *calendar) gather(t *part, ph, v, skip int) {
	sub := c.sub[ph][v]
	clear(sub)
	for k := range c.ranks {
		if k == t.root || k == skip || int(t.parent[ph][k]) != v {
			continue
		}
		c.gather(t, ph, k, skip)
		cost, via, best := c.cost[ph][v*c.ranks+k], c.via[ph][k], never
		below := c.sub[ph][k][c.slots+1-len(cost):]
		for i := c.slots; i >= 0; i-- {
			if i < len(cost) && cost[i]+below[i] < best {
				best = cost[i] + below[i]
			}
			via[i] = best
			sub[i] += best
		}
	}
}

// reparent gives v its best parent, and returns the part's cost. The other phase's sub must be up to date.
func (c *calendar) reparent(t *part, ph, v int) float32 {
	c.gather(t, ph, t.root, v)
	c.gather(t, ph, v, -1)
	for i := range c.slots + 1 {
		c.outside[ph][t.root][i] = c.sub[1-ph][t.root][c.slots-i]
	}
	best, parent := 4*never, int(t.parent[ph][v])
	var visit func(u int)
	visit = func(u int) {
		outside, sub, cost := c.outside[ph][u], c.sub[ph][u], c.cost[ph][u*c.ranks+v]
		below, held := c.sub[ph][v][c.slots+1-len(cost):], never
		for i := range cost {
			if x := outside[i] + sub[i]; x < held {
				held = x
			}
			if x := held + cost[i] + below[i]; x < best {
				best, parent = x, u
			}
		}
		for k := range c.ranks {
			if k == t.root || k == v || int(t.parent[ph][k]) != u {
				continue
			}
			cost, via, held := c.cost[ph][u*c.ranks+k], c.via[ph][k], never
			next, d := c.outside[ph][k], c.slots+1-len(cost)
			for i := range d {
				next[i] = never
			}
			for i := range cost {
				if x := outside[i] + sub[i] - via[i]; x < held && sub[i] < never {
					held = x
				}
				next[i+d] = held + cost[i]
			}
			visit(k)
		}
	}
	visit(t.root)
	t.parent[ph][v] = uint8(parent)
	return best
}

func (c *calendar) draw(n int) int {
	c.random = c.random*6364136223846793005 + 1442695040888963407
	return int(c.random >> 33 % uint64(n))
}

// improve gives each rank its best parents and the edges their best slots, and returns the cost.
func (c *calendar) improve(t *part) float32 {
	first := c.draw(2)
	c.gather(t, 1-first, t.root, -1)
	for _, ph := range [...]int{first, 1 - first} {
		from := c.draw(c.ranks)
		for i := range c.ranks {
			if v := (from + i) % c.ranks; v != t.root {
				c.reparent(t, ph, v)
			}
		}
		c.gather(t, ph, t.root, -1)
	}
	best, at := float32(math.Inf(1)), 0
	for i := range c.slots + 1 {
		if x := c.sub[down][t.root][i] + c.sub[up][t.root][c.slots-i]; x < best {
			best, at = x, i
		}
	}
	c.place(t, down, t.root, at)
	c.place(t, up, t.root, c.slots-at)
	return best
}

func (c *calendar) place(t *part, ph, v, held int) {
	for k := range c.ranks {
		if k == t.root || int(t.parent[ph][k]) != v {
			continue
		}
		via, n := c.via[ph][k], len(c.cost[ph][v*c.ranks+k])
		i := min(held, max(n-1, 0))
		for i+1 < n && via[i+1] == via[i] {
			i++
		}
		t.slot[ph][k] = uint8(i)
		if ph == up {
			t.slot[ph][k] = uint8(max(n-1-i, 0))
		}
		c.place(t, ph, k, min(i+c.slots+1-n, c.slots))
	}
}

func (c *calendar) pass() {
	for i := range c.parts {
		t := &c.parts[i]
		c.book(t, -1)
		c.quote()
		cost := float32(math.Inf(1))
		if t.root >= 0 {
			cost = c.improve(t)
		}
		other := c.parts[c.draw(len(c.parts))]
		if other.root < 0 || c.draw(2) == 0 {
			other = part{root: c.draw(c.ranks)}
			for v := range c.ranks {
				other.parent[up][v], other.parent[down][v] = uint8(other.root), uint8(other.root)
			}
		}
		if c.improve(&other) < cost {
			*t = other
		}
		c.book(t, 1)
	}
}

func (c *calendar) fullness() float64 {
	var sum, weights float64
	for p := range c.pipes {
		for s, u := range c.used[p][:c.slots] {
			if u > 0 {
				w := float64(c.price[p][s] / c.each[p])
				sum, weights = sum+w*float64(u), weights+w
			}
		}
	}
	return sum / weights
}

func (s *Scheduler) timetable(now time.Time, bytes float64) (all []*Trees) {
	k, t0 := s.estimate(now), time.Now()
	c := newCalendar(newNetwork(s.Table(now), s.sites), int(X("slots", 32)), int(X("parts", 1024)), bytes)
	busy := bytes / k.Rate
	whole := busy + k.Latency.Seconds()
	for range int(X("passes", 8)) {
		c.setSpan(whole / float64(c.slots))
		c.pass()
		whole += 0.7 * busy * max(min(c.fullness()/X("full", 1)-1, 0.5), -0.5)
	}
	if X("log", 0) > 0 {
		println("busy", int(busy*1e3), "whole", int(whole*1e3), "full", int(100*c.fullness()), "ms", time.Since(t0).Milliseconds())
	}
	slices.SortFunc(c.parts, func(a, b part) int {
		if a.root != b.root {
			return a.root - b.root
		}
		if x := slices.Compare(a.parent[0][:], b.parent[0][:]); x != 0 {
			return x
		}
		return slices.Compare(a.parent[1][:], b.parent[1][:])
	})
	for _, t := range c.parts {
		var parents [2][]mesh.Site
		var due []uint8
		for ph := range 2 {
			for v := range c.ranks {
				parents[ph] = append(parents[ph], mesh.Site(t.parent[ph][v]))
				due = append(due, uint8(min(float64(t.slot[ph][v])*c.span*100, 255)))
			}
		}
		if X("nodue", 0) > 0 {
			due = nil
		}
		all = append(all, Trees{Root: t.root, Reduce: parents[up], Spread: parents[down], Due: due}.WithAdders(nil))
	}
	return all
}

// Whole is an opening for so many bytes.
func (s *Scheduler) Whole(now time.Time, o *Opening, bytes float64) *Opening {
	if s.whole == nil || now.Sub(s.wholeAt) > 300*time.Millisecond {
		s.whole, s.wholeAt = &Opening{Direct: o.Direct, Bytes: bounded(bytes), Trees: s.timetable(now, bytes)}, now
	}
	return s.whole
}
