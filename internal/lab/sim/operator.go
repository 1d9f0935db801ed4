package sim

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/braid-net/braid/internal/host/commit"
	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/panel"
)

// operatorTime is how long a job must have asked for help without a break, before it gets any.
const operatorTime = 10 * time.Second

// operator does for a world what the runbook tells a person to.
type operator struct{ *world }

// operate plays the operator of jobs whose faults have ended. There are things that no job can safely do without
// enough relays, or beside a host that may still run it (journal/limits.md). Only there is it given what it asks for.
func (w operator) operate() {
	for _, j := range w.jobs {
		for _, hosts := range j.cfg.Hosts {
			w.attend(func() func() { return j.helpFor(j.trainers[w.hostAt[hosts[0].Site][hosts[0].ID]]) })
		}
	}
	if j := w.elastic; j != nil {
		for _, posts := range j.remaining() {
			w.attend(func() func() { return j.helpFor(j.trainers[posts[0]]) })
		}
	}
}

// attend gives one host the help that it is due, if any, whenever that has been so for long enough.
func (w operator) attend(due func() (help func())) {
	since := w.now
	var again func()
	again = func() {
		if help := due(); help == nil {
			since = w.now
		} else if w.now-since > operatorTime {
			since = w.now
			help()
		}
		w.after(time.Second, again)
	}
	again()
}

func (j *job) helpFor(t *trainer) func() {
	if t == nil || t.dead {
		return nil
	}
	switch w, f := j.world, t.core.Ledger().Suspect(t.now()); {
	case w.operator.lacksEvidence(f, j.sites()):
		return w.operator.mendNamed(f)
	case j.someHostRestarted() || w.excuses.mayLackWitness(j.sites(), j.pace.steady()):
		return w.operator.mendRelays(f, j.sites(), j.pace.steady())
	}
	return nil
}

// lacksEvidence reports whether a job on these sites rightly says that too few relays could tell later founders of it, or say how its last step ended.
func (w operator) lacksEvidence(f commit.Fault, sites mesh.SiteSet) bool {
	return (strings.Contains(f.Detail, "a job is founded") && w.excuses.mayLackClaim(sites)) || (strings.Contains(f.Detail, "hosts change") && w.excuses.lacksHolders(sites)) ||
		(strings.Contains(f.Detail, "the job is revived") && w.excuses.lacksMostSites()) ||
		(strings.Contains(f.Detail, "if the last step committed") && sites.Has(f.Site) && slices.ContainsFunc(w.relayAt[f.Site], w.ailing))
}

func (j *elasticJob) helpFor(t *elasticTrainer) func() {
	if t == nil || t.dead || t.closed {
		return nil
	}
	w, f := j.world, t.core.Ledger().Suspect(t.now())
	sites := t.elastic.Members()
	if t.past == nil {
		for _, hosts := range j.configFor(t.machine).Hosts {
			sites = sites.With(hosts[0].Site)
		}
	}
	if w.operator.lacksEvidence(f, sites) {
		return w.operator.mendNamed(f)
	}
	if t.past != nil && !j.mustChangeView(t.past, t.elastic.Members()) {
		return nil
	}
	if t.past != nil {
		return w.operator.mendRelays(f, t.elastic.Members(), t.past.pace.steady())
	}
	if strings.Contains(f.Detail, "had a seat") && !slices.ContainsFunc(w.hostAt[f.Site], (*machine).running) {
		return func() {
			w.logf("the operator takes the hosts of site %d out of the cluster file", f.Site)
			w.hosts = slices.Clone(w.hosts)
			w.hosts[f.Site] = 0
			for _, p := range w.live(hostRole) {
				p.run(func() { p.host.core.SetHosts(slices.Clone(w.hosts)) })
			}
		}
	}
	steady := never
	for _, p := range j.pasts {
		if p.earlier == len(j.pasts)-1 {
			steady = p.pace.steady()
		}
	}
	for _, v := range w.disks.viewsOnDisks(j.configFor(t.machine)) {
		if help := w.operator.mendRelays(f, v.Sites(), steady); help != nil && !slices.ContainsFunc(v.Seats, t.claims(v)) {
			return help
		}
	}
	return nil
}

// claims returns whether a seat shows that a view is only this founder's own claim, and not one of an earlier Join by its process.
func (t *elasticTrainer) claims(v panel.View) func(panel.Seat) bool {
	return func(s panel.Seat) bool {
		return v.Number == 0 && s.Delegate.ID == t.host.core.Process() && !slices.Contains(t.oldSeats, s)
	}
}

// mustChangeView reports whether a member has lost a host, or been out of touch, since the job ran steadily; or a sole one's relay its disk, or has restarted while another ails.
func (j *elasticJob) mustChangeView(p *past, members mesh.SiteSet) bool {
	w, steady := j.world, p.pace.steady()
	return slices.ContainsFunc(members.Sites(), func(site mesh.Site) bool {
		s := &j.troubles.sites[site]
		if members.Len() == 1 {
			return j.lostState(p, site) || slices.ContainsFunc(w.relayAt[site], func(m *machine) bool { return m.spoiltSince(steady) }) ||
				w.excuses.mayLackWitness(members, steady)
		}
		return j.lostState(p, site) || max(s.frozen, s.cutOff) > steady
	})
}

// mendRelays returns what mends those that a job says it waits for, if a view of these sites may need them.
func (w operator) mendRelays(f commit.Fault, sites mesh.SiteSet, steady time.Duration) func() {
	if w.excuses.mayLackQuorum(sites, steady) || (strings.Contains(f.Detail, "an earlier run") && w.excuses.mayLackEnding(sites)) {
		return w.mendNamed(f)
	}
	return nil
}

func (w operator) mendNamed(f commit.Fault) func() {
	named := slices.DeleteFunc(slices.Concat(w.relayAt...), func(m *machine) bool {
		return !strings.Contains(strings.ReplaceAll(f.Detail, " (", ", (")+",", fmt.Sprintf(" relay %d of site %d,", m.id, m.site))
	})
	if len(named) == 0 {
		return nil
	}
	return func() {
		w.logf("the operator mends %v, since %v", named, f)
		w.mendings++
		for _, m := range named {
			w.restore(m)
		}
	}
}
