// Package watch tells an operator what a cluster is doing, from nothing but the
// table and the plan that every relay already has.
//
// A Sight is those two at one moment, and explains them as a Snapshot. An
// Observer remembers successive sights, and finds steps and incidents in them.
// A Watcher gets sights from a site's relays; the controller has its own.
package watch

import (
	"fmt"
	"slices"
	"time"

	"github.com/braid-net/braid/internal/config"
	"github.com/braid-net/braid/internal/mesh"
	"github.com/braid-net/braid/internal/uplink"
)

// Sight is what one site knows of the cluster at one moment. It is never modified.
type Sight struct {
	Cluster *config.Cluster
	From    mesh.Site
	Now     time.Time
	Table   mesh.Table // ages are as of Now
	Plan    mesh.HeldPlan
}

// SightOf returns what an uplink at a site knows.
func SightOf(now time.Time, cluster *config.Cluster, from mesh.Site, up *uplink.Client) Sight {
	table := slices.Clone(up.Table)
	for i := range table {
		table[i].Age += min(now.Sub(up.TableAt), mesh.NeverHeard)
	}
	return Sight{Cluster: cluster, From: from, Now: now, Table: table, Plan: up.Plan}
}

// Blind reports whether the site's own relays have sent no table lately.
func (s Sight) Blind() bool { return s.Table[s.From].Age >= mesh.RowLife }

func (s Sight) name(site mesh.Site) string { return s.Cluster.Sites[site].Name }

// Names returns the sites' names.
func (s Sight) Names(sites []mesh.Site) []string {
	names := make([]string, len(sites))
	for i, site := range sites {
		names[i] = s.name(site)
	}
	return names
}

// up takes the word of whichever end first sees a cut.
func (s Sight) up(from, to mesh.Site) bool { return s.Table.Up(from, to) && s.Table.Up(to, from) }

// known reports whether a link has ever worked: a mesh need not be complete.
func (s Sight) known(from, to mesh.Site) bool {
	l := s.Table[from].Links[to]
	return from != to && (l.Up || l.RTT > 0 || l.Capacity > 0)
}

// Shortest returns the working path of fewest hops, or nil.
func (s Sight) Shortest(from, to mesh.Site) []mesh.Site { return s.Table.Shortest(from, to, s.up) }

func (s Sight) reachable(site mesh.Site) bool { return !s.Blind() && s.Shortest(s.From, site) != nil }

func (s Sight) relaysDown(site mesh.Site) []int {
	down := []int{}
	if s.reachable(site) {
		for _, r := range s.Cluster.Sites[site].Relays {
			if !slices.Contains(s.Table[site].Relays, uint8(r.ID)) {
				down = append(down, r.ID)
			}
		}
	}
	return down
}

func (s Sight) controller() string {
	switch {
	case s.Cluster.Controller == nil:
		return "none"
	case s.Plan.Live(s.Now):
		return "live"
	case s.Blind():
		return "unknown"
	}
	return "absent"
}

// Kind is a kind of problem.
type Kind string

// The kinds.
const (
	Blind            Kind = "blind"
	SiteUnreachable  Kind = "site_unreachable"
	RelayDown        Kind = "relay_down"
	LinkDown         Kind = "link_down"
	LinkMishap       Kind = "link_mishap" // repaired by the lanes, so not unhealthy
	ControllerAbsent Kind = "controller_absent"
	HostSilent       Kind = "host_silent" // only an Observer knows that it was ever there
)

// Problem is something that is wrong now.
type Problem struct {
	Kind Kind   `json:"kind"`
	Site string `json:"site,omitempty"`
	Text string `json:"text"`
}

// problems names causes and not their effects: an unreachable site's links and
// relays are not listed too.
func (s Sight) problems() []Problem {
	if s.Blind() {
		return []Problem{{Blind, s.name(s.From), fmt.Sprintf("no relay of %s answers, so nothing can be seen from there", s.name(s.From))}}
	}
	problems := []Problem{}
	add := func(kind Kind, site mesh.Site, format string, args ...any) {
		problems = append(problems, Problem{kind, s.name(site), fmt.Sprintf(format, args...)})
	}
	var reached []mesh.Site
	for site := range mesh.Site(len(s.Table)) {
		if !s.reachable(site) {
			add(SiteUnreachable, site, "%s is unreachable: it is cut off, or all its relays are down", s.name(site))
			continue
		}
		for _, id := range s.relaysDown(site) {
			add(RelayDown, site, "relay %s/%d is down", s.name(site), id)
		}
		for _, other := range reached {
			if (s.known(site, other) || s.known(other, site)) && !s.up(site, other) {
				add(LinkDown, other, "link %s ↔ %s is down", s.name(other), s.name(site))
			}
		}
		for from, l := range s.Table[site].Links {
			for bit, verb := range []string{"corrupts", "duplicates", "reorders"} {
				if l.Inbound&(mesh.Damaged<<bit) != 0 {
					add(LinkMishap, site, "link %s → %s %s packets", s.name(mesh.Site(from)), s.name(site), verb)
				}
			}
		}
		reached = append(reached, site)
	}
	if s.controller() == "absent" {
		problems = append(problems, Problem{Kind: ControllerAbsent, Text: "the controller is absent"})
	}
	return problems
}
