package sim

import (
	"slices"
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
)

// A job may wait, or be lost, when too many of its voters fail along with a host. The judges never ask a job who its voters
// are. They watch the relays, and allow for any panel that the job can have had since it last ran steadily.

const (
	watchEvery = 50 * time.Millisecond
	// moveTime is ample for a job that is committing to move its panel to the relays that are well.
	moveTime = 5 * time.Second
)

// vitals has the last moment at which each thing was true of a relay.
type vitals struct {
	well, ailing time.Duration
	spoilt       time.Duration // its disk lost something that it had answered for; zero if it never has
	dark         time.Duration // its machine lost power; likewise
}

// ailing reports whether a relay may fail to answer some host.
func (w *world) ailing(m *machine) bool {
	return !m.running() || m.process.paused || m.process.relay.draining || m.lanCut || m.wanCut || m.tamper > 0 || m.rack != 0 ||
		m.ill != illness{spell: m.ill.spell} || m.disk.delay > 0 || m.disk.cached.Fault != nil || m.estranged != nil
}

// watchRelays keeps their vitals from now on.
func (w *world) watchRelays() {
	var again func()
	again = func() {
		for _, m := range slices.Concat(w.relayAt...) {
			if w.ailing(m) {
				m.vitals.ailing = w.now
			} else {
				m.vitals.well, m.vitals.ailing = w.now, max(m.vitals.ailing, m.process.started)
			}
		}
		w.after(watchEvery, again)
	}
	if !w.watching {
		w.watching = true
		again()
	}
}

// pace has the times at which a job has committed.
type pace []time.Duration

// steady returns a time since which the job has had the chance to move its panel.
func (p pace) steady() time.Duration {
	for _, at := range slices.Backward(p) {
		if at+moveTime <= p[len(p)-1] {
			return at
		}
	}
	return never
}

// excuses says which waits and losses the faults so far allow.
type excuses struct{ *world }

// mostWeightOf returns the largest share of a panel that the relays which match can have.
func (w excuses) mostWeightOf(sites mesh.SiteSet, steady time.Duration, match func(*machine) bool) (share float64) {
	for _, site := range sites.Sites() {
		var matching, dropped, others float64
		for _, m := range w.relayAt[site] {
			switch {
			case match(m) && (m.vitals.well >= steady || m.running()):
				matching++
			case match(m):
				dropped++
			case m.vitals.ailing < steady:
				others++
			}
		}
		if others == 0 {
			matching += dropped
		}
		share += matching / max(matching+others, 1) / float64(sites.Len())
	}
	return share
}

// slack is for rounding in those shares.
const slack = 1e-9

// mayHaveLostCopies reports whether relays that have lost their disks can weigh more than half of a panel.
func (w excuses) mayHaveLostCopies(sites mesh.SiteSet, steady time.Duration) bool {
	return w.mostWeightOf(sites, steady, func(m *machine) bool { return m.spoiltSince(steady) }) > 0.5+slack
}

// mayHaveLostNotes reports whether some voter can have restarted.
func (w excuses) mayHaveLostNotes(sites mesh.SiteSet, steady time.Duration) bool {
	return w.mostWeightOf(sites, steady, func(m *machine) bool { return m.restartedSince(steady) }) > 0
}

func (m *machine) spoiltSince(t time.Duration) bool {
	return m.vitals.spoilt > 0 && m.vitals.spoilt >= t
}

// mayLackQuorum reports whether half of a panel can be silent or without its disk, counting in one relay that has restarted.
func (w excuses) mayLackQuorum(sites mesh.SiteSet, steady time.Duration) bool {
	return slices.ContainsFunc(slices.Concat(w.relayAt...), func(doubted *machine) bool {
		return w.mostWeightOf(sites, steady, func(m *machine) bool {
			return w.ailing(m) || m.spoiltSince(steady) || (m == doubted && m.lives > 1 && m.process.started >= steady)
		}) >= 0.5-slack
	})
}

// lacksWholeSites reports whether founders may be unable to fence every relay of two of the sites, or of the only one.
func (w excuses) lacksWholeSites(sites mesh.SiteSet) bool {
	whole := 0
	for _, site := range sites.Sites() {
		if !slices.ContainsFunc(w.relayAt[site], w.ailing) {
			whole++
		}
	}
	return whole < min(sites.Len(), 2)
}

// relaysAt returns those of some sites, and up to so many of the others': the first of each, then the second, and so on.
func (w excuses) relaysAt(sites mesh.SiteSet, borrowed int) (own, others []*machine) {
	for _, m := range slices.Concat(w.relayAt...) {
		if sites.Has(m.site) {
			own = append(own, m)
		} else {
			others = append(others, m)
		}
	}
	slices.SortStableFunc(others, func(a, b *machine) int { return a.id - b.id })
	return own, others[:min(len(others), max(borrowed, 0))]
}

func (w excuses) countWell(relays ...[]*machine) int {
	return len(slices.DeleteFunc(slices.Concat(relays...), w.ailing))
}

// mayLackClaim reports whether some site's founder may be unable to reach enough of the relays at which it claims a name.
func (w excuses) mayLackClaim(sites mesh.SiteSet) bool {
	return slices.ContainsFunc(sites.Sites(), func(site mesh.Site) bool {
		own, others := w.relaysAt(mesh.SetOf(site), 4-len(w.relayAt[site]))
		all := len(own) + len(others)
		return w.countWell(own, others) < min(all, (all+3)/2)
	})
}

// lacksMostSites reports whether that is so of half of the cluster's sites, as no heir can bear.
func (w excuses) lacksMostSites() bool {
	lacking := 0
	for site := range w.sites() {
		if w.mayLackClaim(mesh.SetOf(site)) {
			lacking++
		}
	}
	return 2*lacking >= len(w.relayAt)
}

// mayLackEnding reports whether founders may be unable to reach enough relays to end a run on these sites.
func (w excuses) mayLackEnding(sites mesh.SiteSet) bool {
	own, others := w.relaysAt(sites, 3)
	if len(own) == 1 && own[0].lives > 1 {
		_, others = w.relaysAt(sites, len(w.machines))
	}
	return w.lacksWholeSites(sites) || (sites.Len() == 1 && w.countWell(others) < len(others))
}

// lacksHolders reports whether a job on one or two sites has fewer than three relays to tell of its panel, and more are listed.
func (w excuses) lacksHolders(sites mesh.SiteSet) bool {
	own, others := w.relaysAt(sites, 3)
	return sites.Len() <= 2 && len(own) > sites.Len() && len(own)+len(others) > 3 && w.countWell(own, others) < 3
}

func (m *machine) restartedSince(t time.Duration) bool { return m.lives > 1 && m.process.started >= t }

// mayLackWitness reports whether a job is on one site, whose only relay that is well has restarted, and half of its vouchers ail.
func (w excuses) mayLackWitness(sites mesh.SiteSet, steady time.Duration) bool {
	own, others := w.relaysAt(sites, 3)
	restarted := slices.ContainsFunc(own, func(m *machine) bool { return m.restartedSince(steady) && !w.ailing(m) })
	return sites.Len() == 1 && restarted && w.countWell(own) < 2 && 2*w.countWell(others) <= len(others)
}

// onlyRelayForgot reports whether the cluster has one relay, which has restarted with a bad disk, or after a loss of power.
// Nobody can then tell what it has lost.
func (w excuses) onlyRelayForgot(steady time.Duration) bool {
	all := slices.Concat(w.relayAt...)
	m := all[0]
	return len(all) == 1 && m.restartedSince(steady) && (m.spoiltSince(steady) || (m.vitals.dark > 0 && m.vitals.dark >= steady))
}
