package naming

import (
	"slices"

	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/panel"
)

// This file says whose answers are enough. Each writer's relays share two with each reader's, since one disk may be bad.
// Relays that have been added, and have yet to meet those before them, are together taken for that one.
// The sets follow from the cluster file and the view alone: no timer, and no relay's silence, makes one smaller.
//
//	the fact            is written at                         and read at
//	a run exists        a claim quorum (lackOfClaim)          the same
//	an heir: heir.go    most sites (lackOfMostSites)          the same
//	its latest panel    a voter of each site, or three        whole sites, or all witnesses
//	                    witnesses (lackOfSpread)              but one (lackOfLatest)
//	a view's successor  a quorum of that (package succession) half of it (lackOfPanel)
//	one that a single   two witnesses (lackOfSecond)          all, if that voter has restarted
//	voter chose
//	a fence             two whole sites (lackOfSites)         a relay of each site (succession.Mover)
//	a fence, one site   that site, and half of its            two of its relays, or one and
//	                    vouchers (lackOfSites)                most of its vouchers (isMost)

const (
	// leastWitnesses is the fewest relays that can bear a dead one and a bad disk together.
	leastWitnesses = 1 + panel.Borrowed
	// leastHolders is how many must have a fact for it to outlast both.
	leastHolders = 3
)

// alone reports whether a view is of a job on one site.
func alone(v panel.View) bool { return len(v.Seats) == 1 }

func (c *Config) relaysOf(sites mesh.SiteSet) (relays []relay) {
	for _, site := range sites.Sites() {
		for _, id := range c.Cluster.RelaysOf(site) {
			relays = append(relays, relay{site, id})
		}
	}
	return relays
}

// borrow returns up to count relays of the other sites: the first of each, then the second, and so on.
// So they fail apart, and a site or a relay that is added seldom changes them.
func (c *Config) borrow(sites mesh.SiteSet, count int) (relays []relay) {
	for place := range count {
		for _, site := range (c.everySite() &^ sites).Sites() {
			if ids := c.Cluster.RelaysOf(site); place < len(ids) && len(relays) < count {
				relays = append(relays, relay{site, ids[place]})
			}
		}
	}
	return relays
}

// witnesses returns the relays of a view's sites, and its vouchers.
func (c *Config) witnesses(v panel.View) []relay {
	return append(c.relaysOf(v.Sites()), c.vouchersOf(v)...)
}

// registrars returns the relays at which a site's founder claims a name.
func (c *Config) registrars(site mesh.Site) []relay {
	own := c.relaysOf(mesh.SetOf(site))
	return append(own, c.borrow(mesh.SetOf(site), leastWitnesses-len(own))...)
}

// lackOfRegistrars returns those that have yet to answer, unless so many have that any two such sets share two.
func (c *Config) lackOfRegistrars(answered func(relay) bool) []relay {
	all := c.registrars(c.site())
	missing := without(all, answered)
	if isQuorum(len(all)-len(missing), all) {
		return nil
	}
	return missing
}

// lackOfMostSites is for an heir. It returns relays that have yet to answer, until over half of the sites have a quorum of their registrars.
func (c *Config) lackOfMostSites(answered func(relay) bool) (missing []relay) {
	if !c.heir {
		return nil
	}
	balance := 0
	for _, site := range sitesOf(c.relaysOf(c.everySite())).Sites() {
		all := c.registrars(site)
		if silent := without(all, answered); isQuorum(len(all)-len(silent), all) || len(silent) == 0 {
			balance++
		} else {
			balance, missing = balance-1, append(missing, without(silent, func(r relay) bool { return slices.Contains(missing, r) })...)
		}
	}
	if balance > 0 {
		return nil
	}
	return missing
}

func isQuorum(some int, registrars []relay) bool { return some >= (len(registrars)+3)/2 }

// lackOfClaim is lackOfRegistrars for a claim. Of three, two will do if neither can lack one that it has granted:
// each has caught up with both others, and they have held this one at the same moment.
// Those that have never met a silent one count as one. It may have granted a claim, in a smaller quorum, before they were added.
func (c *Config) lackOfClaim(g grants) []relay {
	all := c.registrars(c.site())
	if len(all) == 3 && len(without(all, func(r relay) bool { return g.standsFor(r, all) })) <= 1 {
		return nil
	}
	missing := without(all, g.has)
	if slices.ContainsFunc(missing, func(r relay) bool { return !isQuorum(len(all)-len(missing)-max(g.strangersTo(r, all)-1, 0), all) }) {
		return missing
	}
	return nil
}

// movable reports whether a view's panel could come to leave out one of its sites' relays.
func (c *Config) movable(v panel.View) bool {
	return slices.ContainsFunc(v.Sites().Sites(), func(site mesh.Site) bool { return len(c.Cluster.RelaysOf(site)) > 1 })
}

// wholeSitesToKnow is how many sites' relays founders must all hear, to know enough of a view's panels. One site may
// have lost them with a disk. But a fixed run cannot leave that site, whose fences only a second bad disk could then undo.
func wholeSitesToKnow(elastic bool) int {
	if elastic {
		return 2
	}
	return 1
}

// spreads reports whether a view has so few sites that one dead relay would leave too few of them whole, though the cluster has relays to spare.
// A panel that cannot move is known with its view. But founders may know only the claim of a sole member's first.
func (c *Config) spreads(v panel.View, elastic bool) bool {
	mayBeUnknown := c.movable(v) || (elastic && alone(v) && v.Number <= 1)
	return len(v.Seats) <= wholeSitesToKnow(elastic) && mayBeUnknown && len(c.witnesses(v)) >= leastWitnesses
}

// lackOfSpread returns the witnesses that lack a view's present panels, while too few have them for it to get a successor.
func (c *Config) lackOfSpread(v panel.View, holds func(relay) bool) []relay {
	if !c.spreads(v, c.Elastic) {
		return nil
	}
	all := c.witnesses(v)
	missing := without(all, holds)
	if len(all)-len(missing) >= leastHolders {
		return nil
	}
	return missing
}

// lackOfSecond returns a view's witnesses that lack a fact, while just one of several has it. It is for a fixed job on one site,
// whose new processes ask them all before they let a single voter that has restarted choose a view.
func (c *Config) lackOfSecond(v panel.View, holds func(relay) bool) []relay {
	all := c.witnesses(v)
	if missing := without(all, holds); len(all)-len(missing) < 2 {
		return missing
	}
	return nil
}

// lackOfLatest returns relays that founders have yet to hear, while a view may have gone on without any that they have heard.
func (c *Config) lackOfLatest(v panel.View, elastic bool, heard attendance) []relay {
	if elastic && c.restsOnOneDisk(v, heard) {
		return without(c.relaysOf(c.everySite()), heard.has) // its successor may be at any site
	}
	missing := c.lackOfWhole(v.Sites(), slices.Repeat([]func(relay) bool{heard.has}, wholeSitesToKnow(elastic))...)
	unheard := without(c.witnesses(v), heard.has)
	switch {
	case !c.movable(v) && v.Number > 0, c.spreads(v, elastic) && len(unheard) <= 1:
		return nil
	case elastic && alone(v):
		return unheard
	}
	return missing
}

func hasOneVoter(p panel.Panel) bool { return len(p.Voters) == 1 }

// restsOnOneDisk reports whether a view has a single voter, which is not known to have run ever since.
func (c *Config) restsOnOneDisk(v panel.View, heard attendance) bool {
	if v.Number == 0 {
		return len(c.relaysOf(v.Sites())) == 1 && !c.spreads(v, true)
	}
	return slices.ContainsFunc(v.Panels, func(p panel.Panel) bool { return hasOneVoter(p) && heard.restarted(p.Voters[0]) })
}

// lackOfWhole wants a site of its own for each test, at which every relay passes it. It returns those that do not,
// at the site that lacks the fewest. A site that has left the cluster file is passed over.
func (c *Config) lackOfWhole(among mesh.SiteSet, tests ...func(relay) bool) []relay {
	sites := sitesOf(c.relaysOf(among))
	for _, passes := range tests[:min(len(tests), sites.Len())] {
		lacking := func(site mesh.Site) []relay { return without(c.relaysOf(mesh.SetOf(site)), passes) }
		best := slices.MinFunc(sites.Sites(), func(a, b mesh.Site) int { return len(lacking(a)) - len(lacking(b)) })
		if missing := lacking(best); len(missing) > 0 {
			return missing
		}
		sites &^= mesh.SetOf(best)
	}
	return nil
}

// vouchersOf returns the relays of other sites that stand in for those that a small job lacks.
func (c *Config) vouchersOf(v panel.View) []relay { return c.borrow(v.Sites(), leastWitnesses-1) }

// isMost reports whether some of a job's vouchers are enough for it: founders lack no more than half.
func isMost(some int, of []relay) bool { return 2*some > len(of) }

// lackOfSites returns relays that have yet to be fenced, before a view whose processes may all be alive can commit nothing.
// At the second site a fence in memory will do: to lose it is to have a bad disk.
func (c *Config) lackOfSites(v panel.View, saved, fenced func(relay) bool) []relay {
	if missing := c.lackOfWhole(v.Sites(), saved, fenced); len(missing) > 0 || !alone(v) {
		return missing
	}
	vouchers := c.vouchersOf(v)
	if missing := without(vouchers, saved); isMost(len(missing), vouchers) {
		return missing
	}
	return nil
}

// lackOfPanel wants half of its weight fenced, with the listed copies, or else every voter. One that has left the cluster file is excused.
// A fence that is only in memory will do if every delegate has quit. What is left of a run
// could choose a successor with the other half and an empty disk, so some voter of that half must be heard too, unless only delegates could.
// And an old disk may hide an elastic run's move to other sites, so the heaviest voter that has restarted does not count.
func (e *ending) lackOfPanel(p panel.Panel, deserted bool) (missing []relay) {
	balance, doubted, beyond := 0, 0, false
	for _, v := range p.Voters {
		copies, heard := e.saved[relayOf(v)], e.heard.has(relayOf(v))
		switch {
		case slices.Contains(copies, v.Copy):
			balance += p.Weight(v)
			if e.record.Elastic && e.heard.restarted(v) {
				doubted, beyond = max(doubted, p.Weight(v)), true
			}
		case slices.Contains(e.cfg.Cluster.RelaysOf(v.Site), v.Relay):
			balance, beyond = balance-p.Weight(v), beyond || heard
			if len(copies) == 0 && (!heard || !deserted) {
				missing = append(missing, relayOf(v))
			}
		}
	}
	balance -= 2 * doubted
	if balance > 0 || (balance == 0 && (beyond || (deserted && e.record.Elastic))) {
		return nil
	}
	return missing
}

func without(relays []relay, drop func(relay) bool) []relay {
	return slices.DeleteFunc(slices.Clone(relays), drop)
}

func sitesOf(relays []relay) (sites mesh.SiteSet) {
	for _, r := range relays {
		sites = sites.With(r.site)
	}
	return sites
}
