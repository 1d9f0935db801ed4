// Package least computes the least time that hardware allows for one step, and says what binds it.
//
// It counts links, uplinks, bottlenecks that links share, relays, hosts, each host's own shards, and one trip.
// Sums may take any mix of trees, whose edges may take any mix of paths, through any site. Only the hosts
// of a job's sites add or copy. Headers, the commit and the time to add are left out, so real steps take longer.
//
// It is the yardstick for Braid's planner, and so shares no code with it. All rates are in bytes a second.
package least

import (
	"fmt"
	"math"
	"reflect"
)

// Network is the hardware. Links and work name sites by their place in Sites.
type Network struct {
	Sites       []Site
	Links       []Link
	Bottlenecks []Bottleneck
}

// Site is one data centre. With no machines listed of a kind, those are no limit.
type Site struct {
	Name          string
	Out, In       float64 // its uplink; 0 for no limit
	Relays, Hosts []Machine
}

// Machine is a relay or a host. The zero value is no limit.
type Machine struct {
	Card   float64 // what it can send, and receive too; 0 for no limit
	Kernel float64 // what it can send and receive together; 0 for no limit
	Down   bool
	// Owns is a host's share of its site's input, which it must send once, and whose sums it must receive.
	// Leave it 0 where shards may be dealt freely.
	Owns float64
}

// Link is one direction between two sites.
type Link struct {
	From, To int
	Rate     float64 // of goodput; 0 if it is down
	DelayS   float64 // one way
	Price    float64 // of a gigabyte
}

// Bottleneck is a capacity that some links share.
type Bottleneck struct {
	Name  string
	Rate  float64
	Links []int // places in Network.Links
}

// Work is an AllReduce or Streams.
type Work interface {
	// bound returns the least time without the trip.
	bound(*graph) Time
	// trip returns the longest delay between sites that must reach each other.
	trip(*paths) float64
}

// AllReduce is a sum among some of the sites.
type AllReduce struct {
	Sites []int
	Bytes float64         // of one site's input, as they travel: see Shrink
	LateS map[int]float64 // by site, how long after the start it enters
}

// Streams are plain transfers, which all run at once.
type Streams []Stream

// Stream is the bytes that one site's hosts send to another's.
type Stream struct {
	From, To int
	Bytes    float64
}

// Time is a least time.
type Time struct {
	Seconds float64 // with the trip; +Inf if the work cannot be done
	TripS   float64
	Binding []Limit // the largest share first
	// Loose says that there were too many links to count each, so only sites' totals were. The time may then be too low, but never too high.
	Loose bool
}

// Limit is a part of the hardware that binds.
type Limit struct {
	Kind string `json:"kind"` // link, uplink, bottleneck, relays, hosts, host, late or path
	Name string `json:"name"` // for people, such as "link oregon to tokyo"
	// Share is the part of the time, less the trip, that is due to it: with 1% more capacity that time
	// falls by Share%, until something else binds. The shares add up to 1.
	Share float64 `json:"share"`
}

// Of returns the least time on a steady network.
func Of(n Network, w Work) Time {
	g := newGraph(n)
	t := w.bound(g)
	if t.Seconds > 0 && !math.IsInf(t.Seconds, 1) {
		t.TripS = w.trip(g.paths(func(l link) float64 { return l.DelayS }))
		t.Seconds += t.TripS
	}
	t.Loose = g.loose
	return t
}

// Over returns the least time on a network that changes. mean gives it with its mean rates over some seconds from the start.
// It knows the future, so where rates swing fast no real policy comes near it. Over ten minutes count as never.
func Over(mean func(spanS float64) Network, w Work) Time {
	var last, short Time
	var solved *Network
	span := Span(func(spanS float64) float64 {
		if n := mean(spanS); solved == nil || !reflect.DeepEqual(n, *solved) {
			last, solved = Of(n, w), &n
		}
		need := last.Seconds - last.TripS
		if need >= spanS*(1-precision) {
			short = last // where a fault's end decides, this names the fault
		}
		return need
	})
	if short.Binding != nil {
		last.Binding = short.Binding
	}
	last.Seconds = span + last.TripS
	return last
}

const (
	// longestS is the time beyond which a step counts as impossible.
	longestS = 600
	// precision is the relative error allowed to each of the nested searches.
	precision = 5e-4
)

// Span returns the shortest time that is enough, given what the work needs at the mean rates over any time.
func Span(need func(spanS float64) float64) float64 {
	// What can be moved only grows with the span, so the answer stays bracketed.
	// The time at a span's own mean rate is a good next guess unless capacities
	// swing hard; every third guess halves the bracket in case they do.
	low, high, span := 0.0, math.Inf(1), 1.0
	for guess := 1; ; guess++ {
		needed := need(span)
		switch {
		case needed == 0:
			return 0
		case math.Abs(needed-span) <= precision*span || (needed < span && span-low <= precision*span):
			return span
		case needed < span:
			high = span
		default:
			low = span
		}
		if low == longestS {
			return math.Inf(1)
		}
		span = min(needed, longestS)
		if high-low <= precision*low {
			span = high
		} else if span <= low || span >= high || (guess%3 == 0 && high <= longestS) {
			span = (low + high) / 2
		}
	}
}

// Shrink returns the least share of a gradient's bytes that a codec sends. The lossless one keeps
// each sign and mantissa, which look random, and the 2.7 bits that an exponent carries.
func Shrink(codec, dtype string) (float64, error) {
	const exponentBits = 2.7
	t, known := map[string]struct{ bits, kept float64 }{"f32": {32, 24}, "bf16": {16, 8}, "f16": {16, 11}}[dtype]
	if !known {
		return 0, fmt.Errorf("type %q is unknown; use f32, bf16 or f16", dtype)
	}
	sent, known := map[string]float64{"raw": t.bits, "lossless": t.kept + exponentBits, "int8": 8, "int4": 4}[codec]
	if !known {
		return 0, fmt.Errorf("codec %q is unknown; use lossless, raw, int8 or int4", codec)
	}
	return sent / t.bits, nil
}
