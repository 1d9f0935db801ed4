// Package custody decides whether an elastic job's state survives, and who can serve it.
//
// Each host reports one fact, with a seat or without: that it can serve its groups' state after the last commit, or that it cannot.
// A Table has what is known of those reports, and Decide is the one function that judges it. There is no clock and no memory here:
// whoever fills the table dates the reports, and says which have grown old (commit/elastic/reports.go).
package custody

import (
	"cmp"
	"slices"

	"github.com/braid-net/braid/internal/proto/mesh"
)

// Word is what is known of one host's part of the state. The better is the greater.
type Word uint8

const (
	// Lacks is for a host that has said so, or has been silent for too long to be counted on.
	Lacks Word = iota
	// Doubts is for one that has the part, but serves nothing until it is told the outcome of a step that it has voted on.
	Doubts
	// Silent is for one that may have it, and is not heard now.
	Silent
	// Holds is for one that serves it, or will when its caller is asked.
	Holds
)

// Site is one row of a table. Groups are dealt to its hosts in turn.
type Site struct {
	Hosts []mesh.Host
	Words []Word // one for each
}

// HasAny reports whether some host may have its part.
func (s Site) HasAny() bool {
	return slices.ContainsFunc(s.Words, func(w Word) bool { return w != Lacks })
}

// Table has at most one row for each site, and none without hosts.
type Table []Site

// Row returns a site's, or the zero value.
func (t Table) Row(site mesh.Site) Site {
	if i := slices.IndexFunc(t, func(s Site) bool { return s.Hosts[0].Site == site }); i >= 0 {
		return t[i]
	}
	return Site{}
}

// Groups says how many a job has.
type Groups struct {
	Given int    // by its configuration, or zero. Without that each host is taken to have one
	Seen  uint64 // one more than the highest that any host is known to have
}

// maxDealt is how many groups are looked at, where sites have such different numbers of hosts that the pattern is longer.
const maxDealt = 4096

// count returns how many stand for all, since they come round together again.
func (g Groups) count(t Table) int {
	count := int(min(g.Seen, maxDealt))
	for _, s := range t {
		count = max(count, len(s.Hosts))
	}
	count = max(min(count, cmp.Or(g.Given, count)), 1)
	for group := 1; group < count; group++ {
		if !slices.ContainsFunc(t, func(s Site) bool { return group%len(s.Hosts) != 0 }) {
			return group
		}
	}
	return count
}

// Fate is what becomes of the state.
type Fate uint8

const (
	// Lost means that no host has some group's part.
	Lost Fate = iota
	// Wait means that some part is only at hosts that are silent, or in doubt.
	Wait
	// Fetch means that each part is at a host that will serve it.
	Fetch
)

// Verdict is what a table comes to.
type Verdict struct {
	Fate
	Sources [][]mesh.Host // the hosts of each site that is worth asking
	Awaited []mesh.Host   // with Wait: a silent one for each part that only such hosts may have
	Doubted bool          // with Wait: some part is only at hosts in doubt, so their step must be ended
}

// Survives reports whether the state may yet be put together.
func (v Verdict) Survives() bool { return v.Fate != Lost }

// Decide returns the table's verdict.
func (t Table) Decide(groups Groups) Verdict {
	v := Verdict{Fate: Fetch}
	for group := range groups.count(t) {
		best, holder := Lacks, mesh.Host{}
		for _, s := range t {
			if place := group % len(s.Hosts); s.Words[place] > best {
				best, holder = s.Words[place], s.Hosts[place]
			}
		}
		switch best {
		case Lacks:
			return Verdict{Fate: Lost}
		case Doubts:
			v.Fate, v.Doubted = Wait, true
		case Silent:
			v.Fate, v.Awaited = Wait, append(v.Awaited, holder)
		}
	}
	for _, s := range t {
		if s.HasAny() {
			v.Sources = append(v.Sources, s.Hosts)
		}
	}
	return v
}
