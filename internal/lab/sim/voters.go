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
	old          bool          // it has done so, and was not left empty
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

// mostWeightOf returns the largest share of a panel that the relays which match can have.
func (w *world) mostWeightOf(sites mesh.SiteSet, steady time.Duration, match func(*machine) bool) (share float64) {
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
func (w *world) mayHaveLostCopies(sites mesh.SiteSet, steady time.Duration) bool {
	return w.mostWeightOf(sites, steady, func(m *machine) bool { return m.spoiltSince(steady) }) > 0.5+slack
}

func (m *machine) spoiltSince(t time.Duration) bool {
	return m.vitals.spoilt > 0 && m.vitals.spoilt >= t
}

// mayLackQuorum reports whether half of a panel can be silent or without its disk, counting in one relay that has restarted.
func (w *world) mayLackQuorum(sites mesh.SiteSet, steady time.Duration) bool {
	return slices.ContainsFunc(slices.Concat(w.relayAt...), func(doubted *machine) bool {
		return w.mostWeightOf(sites, steady, func(m *machine) bool {
			return w.ailing(m) || m.spoiltSince(steady) || (m == doubted && m.lives > 1 && m.process.started >= steady)
		}) >= 0.5-slack
	})
}

// lacksWholeSites reports whether founders may be unable to fence every relay of two of the sites, or of the only one.
func (w *world) lacksWholeSites(sites mesh.SiteSet) bool {
	whole := 0
	for _, site := range sites.Sites() {
		if !slices.ContainsFunc(w.relayAt[site], w.ailing) {
			whole++
		}
	}
	return whole < min(sites.Len(), 2)
}

// lacksOtherSite reports whether there is one member, and founders may be unable to fence half of the relays of any other site.
func (w *world) lacksOtherSite(members mesh.SiteSet) bool {
	return members.Len() == 1 && !slices.ContainsFunc(w.relayAt, func(relays []*machine) bool {
		return !members.Has(relays[0].site) && 2*len(slices.DeleteFunc(slices.Clone(relays), w.ailing)) >= len(relays)
	})
}

// mayLackWitness reports whether a job is on one site, where one relay has restarted and another ails, and
// the other sites may be unable to vouch for it: there is none, or half of some site's relays ail.
func (w *world) mayLackWitness(sites mesh.SiteSet, steady time.Duration) bool {
	own := w.relayAt[sites.Sites()[0]]
	restarted := func(m *machine) bool { return m.lives > 1 && m.process.started >= steady }
	unable := func(relays []*machine) bool {
		return !sites.Has(relays[0].site) && 2*len(slices.DeleteFunc(slices.Clone(relays), w.ailing)) <= len(relays)
	}
	return sites.Len() == 1 && slices.ContainsFunc(own, restarted) && slices.ContainsFunc(own, w.ailing) &&
		(len(w.relayAt) == 1 || slices.ContainsFunc(w.relayAt, unable))
}
