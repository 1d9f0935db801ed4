// Package watch tells an operator what a cluster is doing, from nothing but the
// table and the plan that every relay already has. What held a step back it asks of package why.
//
// A Sight is those two at one moment, and explains them as a Snapshot. An
// Observer remembers successive sights, and finds incidents and steps in them.
// A Watcher gets sights from a site's relays; the controller has its own.
package watch

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/braid-net/braid/internal/proto/access"
	"github.com/braid-net/braid/internal/proto/diagnosis"
	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/sys/config"
)

// Sight is what one site knows of the cluster at one moment. It is never modified.
type Sight struct {
	Cluster *config.Cluster
	From    mesh.Site
	Now     time.Time
	Table   mesh.Table // ages are as of Now
	Plan    mesh.HeldPlan
	Local   []mesh.Diagnosis // what the onlooker has found itself, which matters when it is blind
	// Outdated says that the cluster has a newer file than the onlooker, which therefore cannot vouch for it.
	Outdated bool
}

// SightOf returns what a client at a site knows.
func SightOf(now time.Time, cluster *config.Cluster, from mesh.Site, up *access.Client) Sight {
	table := slices.Clone(up.Table).Padded(cluster.Width())
	for i := range table {
		table[i].Age += min(now.Sub(up.TableAt), mesh.NeverHeard)
	}
	return Sight{Cluster: cluster, From: from, Now: now, Table: table, Plan: up.Plan}
}

// Blind reports whether the site's own relays have sent no table lately.
func (s Sight) Blind() bool { return s.Table[s.From].Age >= mesh.RowLife }

// Uncalled reports whether the site has a lane that works, and yet hears from no other site.
func (s Sight) Uncalled() (sends bool) {
	for site := range s.Cluster.AllSites() {
		if site != s.From && s.Table[site].Age < mesh.RowLife {
			return false
		}
		sends = sends || (site != s.From && s.Table[s.From].Links[site].Up)
	}
	return sends
}

func (s Sight) name(site mesh.Site) string { return s.Cluster.SiteName(site) }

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

// known reports whether a link has ever worked, and still can: a mesh need not be complete.
func (s Sight) known(from, to mesh.Site) bool {
	l := s.Table[from].Links[to]
	callable := slices.ContainsFunc(slices.Concat(s.Cluster.Site(from).Relays, s.Cluster.Site(to).Relays), func(r config.Relay) bool { return !r.DialsOut() })
	return from != to && callable && (l.Up || l.RTT > 0 || l.Capacity > 0)
}

// Shortest returns the working path of fewest hops, or nil.
func (s Sight) Shortest(from, to mesh.Site) []mesh.Site { return s.Table.Shortest(from, to, s.up) }

func (s Sight) reachable(site mesh.Site) bool { return !s.Blind() && s.Shortest(s.From, site) != nil }

func (s Sight) relaysDown(site mesh.Site) []int {
	down := []int{}
	if s.reachable(site) {
		for _, r := range s.Cluster.Site(site).Relays {
			// A sick relay's reports may come too late to count, but it does answer.
			if !slices.Contains(s.Table[site].Relays, uint8(r.ID)) && !slices.Contains(s.Table[site].Sick, uint8(r.ID)) {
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

// problems names causes and not their effects: an unreachable site's links and
// relays are not listed too.
func (s Sight) problems() []diagnosis.Problem {
	if s.Blind() {
		if len(s.Local) > 0 {
			return diagnosis.Explain(s.Local, s.name)
		}
		here := s.name(s.From)
		return []diagnosis.Problem{diagnosis.New(diagnosis.Blind, here, here, "has no relay that answers, so nothing can be seen from there")}
	}
	reported := s.reported()
	problems := append([]diagnosis.Problem{}, diagnosis.Explain(reported, s.name)...)
	add := func(code mesh.Code, site mesh.Site, subject, detail string) {
		problems = append(problems, diagnosis.New(code, s.name(site), subject, detail))
	}
	if s.Outdated {
		problems = append(problems, diagnosis.New(diagnosis.OwnFileOld, "", "this command's folder",
			fmt.Sprintf("has revision %d of the cluster file, and the cluster has %d, so sites and relays that were added since go unchecked", s.Cluster.Revision, s.Table.Revision())))
	}
	var reached []mesh.Site
	for site := range s.Cluster.AllSites() {
		if !s.reachable(site) {
			add(diagnosis.SiteUnreachable, site, s.name(site), "is unreachable: it is cut off, or all its relays are down")
			continue
		}
		for _, id := range s.relaysDown(site) {
			relay := mesh.RelaySubject(site, uint8(id))
			if !slices.ContainsFunc(reported, mesh.Diagnosis{Code: diagnosis.FileDiffers, Subject: relay}.Same) {
				add(diagnosis.RelayDown, site, diagnosis.Subject(relay, s.name(site)), "is down")
			}
		}
		for _, other := range reached {
			if (s.known(site, other) || s.known(other, site)) && !s.up(site, other) {
				add(diagnosis.LinkDown, other, fmt.Sprintf("link %s ↔ %s", s.name(other), s.name(site)), "is down")
			}
		}
		for from, l := range s.Table[site].Links {
			if l.Inbound != 0 {
				add(diagnosis.LinkDefect, site, fmt.Sprintf("link %s → %s", s.name(mesh.Site(from)), s.name(site)), describe(l.Inbound))
			}
		}
		reached = append(reached, site)
	}
	if s.controller() == "absent" {
		problems = append(problems, diagnosis.New(diagnosis.ControllerAbsent, "", "the controller", "is absent"))
	}
	return problems
}

// reported gathers the diagnoses of every site that can be heard.
func (s Sight) reported() []mesh.Diagnosis {
	var all []mesh.Diagnosis
	for site := range s.Cluster.AllSites() {
		for _, d := range s.Table[site].Work.Diagnoses {
			removed := d.Code == diagnosis.SiteLeftOut && s.Cluster.Site(d.Subject.Site).Name == ""
			if s.reachable(site) && !removed && !slices.ContainsFunc(all, d.Same) {
				all = append(all, d)
			}
		}
	}
	return slices.DeleteFunc(slices.Clone(all), func(d mesh.Diagnosis) bool { return isEcho(d, all) })
}

// isEcho reports whether a trouble with a site's links is only the far end of
// other sites' wider trouble: one site's firewall is met by every site that it talks to.
func isEcho(d mesh.Diagnosis, all []mesh.Diagnosis) bool {
	var explained mesh.SiteSet
	for _, other := range all {
		if other.Code == d.Code && other.Subject.Role == mesh.LinksRole && other.Sites.Has(d.Subject.Site) && other.Sites.Len() > d.Sites.Len() {
			explained = explained.With(other.Subject.Site)
		}
	}
	return d.Subject.Role == mesh.LinksRole && d.Sites&^explained == 0
}

func describe(defects mesh.Defects) string {
	var verbs []string
	for bit, verb := range []string{"corrupts", "duplicates", "reorders"} {
		if defects&(mesh.Damaged<<bit) != 0 {
			verbs = append(verbs, verb+" packets")
		}
	}
	return strings.Join(verbs, ", and ")
}
