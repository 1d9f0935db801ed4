package sim

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/braid-net/braid/internal/host/commit"
)

// operatorTime is how long a job must have asked for help without a break, before it gets any.
const operatorTime = 10 * time.Second

// operate plays the operator of an elastic job whose faults have ended. There are things that no job can safely do with
// one relay of several, or beside a host that may still run it (journal/limits.md). Only there is it given what it asks for.
func (j *elasticJob) operate() {
	if j == nil {
		return
	}
	w, since := j.world, map[*elasticTrainer]time.Duration{}
	var again func()
	again = func() {
		for _, posts := range j.remaining() {
			t := j.trainers[posts[0]]
			if help := j.helpFor(t); help == nil {
				delete(since, t)
			} else if began, asking := since[t]; !asking {
				since[t] = w.now
			} else if w.now-began >= operatorTime {
				delete(since, t)
				help()
			}
		}
		if !j.ended {
			w.after(time.Second, again)
		}
	}
	again()
}

func (j *elasticJob) helpFor(t *elasticTrainer) func() {
	if t == nil || t.dead || t.closed {
		return nil
	}
	w, f, members := j.world, t.core.Ledger().Suspect(t.now()), t.elastic.Members()
	founding := t.past == nil
	byHalf := !founding && members.Has(f.Site) && 2*j.beheaded(t.past, members) >= members.Len()
	since := w.now
	if byHalf {
		since = t.past.decided // those that have failed since may be all that the other half counted on
	}
	_, well := j.countRelays(f.Site, since)
	alone := byHalf || (f.Site == t.site && (founding || members.Len() == 1))
	tooFew := 2*well < len(w.relayAt[f.Site]) || (2*well == len(w.relayAt[f.Site]) && (byHalf || founding))
	switch {
	case strings.Contains(f.Detail, "a sole member is replaced"):
		reigned := j.troubles.sites[f.Site].reigned
		tooFew = reigned != never && !slices.ContainsFunc(j.namedIn(f), func(m *machine) bool {
			r := j.troubles.relays[m]
			return r.failed+aftermath < w.now || r.began+panelTime+relearnTime < reigned
		})
	case strings.Contains(f.Detail, "it may know of a successor"):
		alone = !founding && members.Len() == 1 && j.lostOnlyRelay(t.past, t.site)
		tooFew = 2*well <= len(w.relayAt[f.Site])
	case strings.Contains(f.Detail, "a sole member commits; mend"):
		tooFew = !founding && j.lostEveryRelay(t.past, f.Site)
	}
	switch {
	case strings.Contains(f.Detail, "relays must answer") && alone && tooFew:
		return func() {
			w.logf("the operator mends the relays of site %d", f.Site)
			for _, m := range j.namedIn(f) {
				w.restore(m)
			}
		}
	case strings.Contains(f.Detail, "had a seat") && founding && !slices.ContainsFunc(w.hostAt[f.Site], (*machine).running):
		return func() {
			w.logf("the operator takes the hosts of site %d out of the cluster file", f.Site)
			w.hosts = slices.Clone(w.hosts)
			w.hosts[f.Site] = 0
			for _, p := range w.live(hostRole) {
				p.run(func() { p.host.core.SetHosts(slices.Clone(w.hosts)) })
			}
		}
	}
	return nil
}

// namedIn returns the relays that a job says it waits for.
func (j *elasticJob) namedIn(f commit.Fault) []*machine {
	_, named, _ := strings.Cut(strings.TrimSuffix(f.Detail, "]"), "[")
	return slices.DeleteFunc(slices.Clone(j.world.relayAt[f.Site]), func(m *machine) bool { return !slices.Contains(strings.Fields(named), fmt.Sprint(m.id)) })
}
