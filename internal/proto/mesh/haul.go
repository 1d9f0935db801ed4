package mesh

import (
	"slices"
	"time"
)

// A haul is a queue in mid-path that several links pass through, as those between two metros do. One of them, its first,
// has shown that it can fill the haul alone. Each of the others is tied to that one by its own sender, and all have the haul's capacity.

// Pair names a link.
type Pair struct{ From, To Site }

// Tie says that a row's link to a site shares a haul with another link.
type Tie struct {
	To    Site
	First Pair
}

// HaulUse is what a row's link to a site has lately sent into its haul, as a share of that. Link.Rate counts whole chunks, which is too coarse.
type HaulUse struct {
	To      Site
	Percent uint8
}

// UseOf returns a link's, as a share.
func (t Table) UseOf(link Pair) float64 {
	for _, use := range t[link.From].Uses {
		if use.To == link.To {
			return float64(use.Percent) / 100
		}
	}
	return 0
}

// Flood announces a burst on a row's link, so that links nearby can listen for its queue.
type Flood struct {
	To      Site
	Serial  uint8
	In      time.Duration // from when the row was written until the burst's second slot; 0 once that has begun
	Done    bool
	QueueMs uint8 // that it made; 0 if it showed nothing
}

// SameTrials reports whether a row has no news of floods since an older one.
func (r *Row) SameTrials(old *Row) bool {
	return r.Probing == old.Probing && slices.EqualFunc(r.Floods, old.Floods, func(a, b Flood) bool { return a.Serial == b.Serial && a.Done == b.Done })
}

// tie returns the link that one is tied to.
func (t Table) tie(link Pair) (first Pair, ok bool) {
	if int(link.From) < len(t) {
		for _, tie := range t[link.From].Ties {
			if tie.To == link.To {
				return tie.First, true
			}
		}
	}
	return link, false
}

// FirstOf returns the first link of the haul that a link is tied to, or else the link itself.
// A tie holds only while both links are up, and its first is tied to no other.
func (t Table) FirstOf(link Pair) Pair {
	first, tied := t.tie(link)
	if !tied || int(max(link.To, first.From, first.To)) >= len(t) || !t.Up(link.From, link.To) || !t.Up(first.From, first.To) {
		return link
	}
	if _, chained := t.tie(first); chained {
		return link
	}
	return first
}

// Tied reports whether a link shares a haul of which it is not the first. It then seems idle while that is full.
func (t Table) Tied(from, to Site) bool { return t.FirstOf(Pair{from, to}) != Pair{from, to} }

// Haul returns the links that share one with a link, itself included, and the first before the rest. It is nil if none does.
func (t Table) Haul(link Pair) (links []Pair) {
	first := t.FirstOf(link)
	for from := range t {
		for _, tie := range t[from].Ties {
			if other := (Pair{Site(from), tie.To}); tie.First == first && other != first && t.FirstOf(other) == first {
				if links == nil {
					links = append(make([]Pair, 0, 4), first)
				}
				links = append(links, other)
			}
		}
	}
	return links
}

// Waiting returns the bytes that endpoints have yet to send over a link, and over those that share its haul.
func (t Table) Waiting(from, to Site) (bytes uint64) {
	haul := t.Haul(Pair{from, to})
	if haul == nil {
		return t[from].Work.To[to].Total()
	}
	for _, l := range haul {
		bytes += t[l.From].Work.To[l.To].Total()
	}
	return bytes
}

// Bottleneck is a set of links with one capacity.
type Bottleneck struct {
	Capacity float64
	Links    []Pair
}

// Hauls returns all that are known, each with its first link before the rest.
func (t Table) Hauls() (hauls []Bottleneck) {
	for from := range t {
		for _, tie := range t[from].Ties {
			link := Pair{Site(from), tie.To}
			first := t.FirstOf(link)
			if first == link {
				continue
			}
			i := slices.IndexFunc(hauls, func(h Bottleneck) bool { return h.Links[0] == first })
			if i < 0 {
				i, hauls = len(hauls), append(hauls, Bottleneck{t[first.From].Links[first.To].CapacityOrAssumed(), []Pair{first}})
			}
			if !slices.Contains(hauls[i].Links, link) {
				hauls[i].Links = append(hauls[i].Links, link)
			}
		}
	}
	return hauls
}
