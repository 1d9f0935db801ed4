package naming

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/panel"
)

// passOver is how long a site that is not among the founders may be silent, before they go on without its answer.
const passOver = 30 * time.Second

// search tells the runs that founders are to end from those that they are to join. A fixed run cannot go on without the founders'
// hosts, so it is ended. An elastic one may have moved to sites that they do not list, so it is looked for at every site,
// and ended only if none of its seats is occupied. A wrong guess gives its processes an error, and never a second history.
type search struct {
	cfg    *Config
	firsts []mesh.Host
	vacant func(mesh.Host) bool
	found  findings

	look    *survey
	heardAt [mesh.MaxSites]time.Duration // by look.elapsed
	pulled  mesh.SiteSet                 // the sites that this one's relays have caught up with
}

// renew makes all answers so far count for nothing, but for the runs that they have found.
func (s *search) renew(asker uint64) {
	last := s.look
	s.look = newSurvey(s.cfg, asker, panel.Look, panel.RunID{}, panel.View{Firsts: s.firsts})
	if last != nil {
		s.look.elapsed = last.elapsed
	}
}

func (s *search) tick(now time.Time) {
	sites := s.cfg.keepers(panel.View{}, s.cfg.Elastic)
	if !s.look.tick(now, sites, wideGap) {
		return
	}
	for _, r := range s.runs() { // a relay that has missed a run's end goes on naming it
		if running(r) != nil {
			s.look.ask(sites, panel.Read, r.Run, panel.Question{})
		}
	}
}

// take reports whether the answer was for the search.
func (s *search) take(a *panel.Answer) bool {
	if !s.look.takes(a) {
		return false
	}
	s.heardAt[a.Voter.Site] = s.look.elapsed
	if a.Voter.Site == s.cfg.site() {
		s.pulled |= a.Pulled
	}
	switch r, ok := a.Record(); {
	case a.Verb == panel.Look:
		s.look.take(a, s.found)
	case ok:
		s.found.add(r)
	case a.Standing.Finished():
		s.found.add(panel.Record{Run: a.Run, Standing: a.Standing})
	}
	return true
}

// runs returns those of this job, in order.
func (s *search) runs() (runs []panel.Record) {
	for _, id := range slices.SortedFunc(maps.Keys(s.found), compareRuns) {
		if r := s.found[id]; r.Related(s.firsts) {
			runs = append(runs, r)
		}
	}
	return runs
}

// running returns the views in which a run could go on without the founders.
func running(r panel.Record) []panel.View {
	if !r.Elastic || r.Standing != panel.Open {
		return nil
	}
	return []panel.View{r.View, r.Successor}
}

// occupied returns those of their delegates that may be alive.
func (s *search) occupied(r panel.Record) (hosts []mesh.Host) {
	for _, v := range running(r) {
		for _, seat := range v.Seats {
			h := seat.Delegate.Host
			if !HostRemoved(s.cfg.Cluster, v, h) && !slices.Contains(r.Gone, seat.Delegate) && !s.vacant(h) {
				hosts = append(hosts, h)
			}
		}
	}
	return hosts
}

// abandoned returns the runs that are to be ended.
func (s *search) abandoned() (runs []panel.RunID) {
	for _, r := range s.runs() {
		if len(s.occupied(r)) == 0 {
			runs = append(runs, r.Run)
		}
	}
	return runs
}

// lack returns why the job may be running already.
func (s *search) lack(founders mesh.SiteSet) Wait {
	if wait := s.cfg.lackOfRelayList(); wait.Exists() {
		return wait
	}
	for i, hosts := range s.cfg.Cluster.Hosts() {
		site := mesh.Site(i)
		switch awaited := s.look.complete.awaited(&s.look.asker, site); {
		case len(awaited) == 0 || hosts == 0:
		case founders.Has(site) || len(awaited) < len(s.cfg.Cluster.RelaysOf(site)):
			return awaitRelays(toFound, awaited)
		case s.look.elapsed-s.heardAt[site] < passOver || !s.pulled.Has(site):
			return Wait{Site: site, For: "it cannot be reached, and the job may be running there; if it is gone for good, take it out of the cluster file"}
		}
	}
	for _, r := range s.runs() {
		if wait := s.cfg.lackOfFile(r.View).or(s.cfg.lackOfFile(r.Successor)); wait.Exists() && !r.Standing.Finished() {
			return wait
		}
		if hosts := s.occupied(r); len(hosts) > 0 {
			return Wait{Site: hosts[0].Site, For: fmt.Sprintf("host %d had a seat in a job of this name, and may still run it; "+
				"start an agent there, take it out of the cluster file, or use another name", hosts[0].ID)}
		}
		// The ending would wait for these too. They may yet say that the run has gone on elsewhere, and is to be joined.
		if missing := s.cfg.lackOfLatest(r.View, true, s.look.complete); len(missing) > 0 && r.Elastic && r.Standing < panel.Fenced {
			return awaitRelays(toEnd, missing)
		}
	}
	return Wait{}
}
