package check

import (
	"maps"
	"slices"
	"time"

	"github.com/braid-net/braid/internal/lab/chaos/record"
	"github.com/braid-net/braid/internal/lab/chaos/sample"
)

// elasticJob follows the job whose members change.
type elasticJob struct {
	*job
	members    map[*step][]string // of each step that committed
	histories  []uint64           // the state's hash after so many commits
	excluded   map[*step][]record.Host
	open       map[record.Host]record.Event // the step that each entered last
	asked      map[*step][]record.Host      // who aborted each on purpose
	proven     map[string]time.Time         // see setback
	absences   map[string][]absence         // by site
	reasons    map[*step][]string           // that hosts were given for each abort
	readmitted map[record.Host]bool         // to the step that it has open
	setbacks   []setback
	entries    map[*step]map[record.Host]time.Time // when each host last entered it, in a job with a grace
	replays    map[string][]record.Event           // by site: how its hosts ended those since they last fetched the state
}

func newElasticJob(j *judge, spec record.Job) *elasticJob {
	return &elasticJob{job: newJob(j, spec), members: map[*step][]string{}, histories: []uint64{0}, readmitted: map[record.Host]bool{},
		open: map[record.Host]record.Event{}, excluded: map[*step][]record.Host{}, asked: map[*step][]record.Host{},
		proven: map[string]time.Time{}, absences: map[string][]absence{}, reasons: map[*step][]string{}, replays: map[string][]record.Event{},
		entries: map[*step]map[record.Host]time.Time{}}
}

func (j *elasticJob) observe(e record.Event) {
	if e.Kind == record.Left || e.Frozen > 0 {
		j.absences[e.Host.Site] = append(j.absences[e.Host.Site], absence{e.At.Add(-e.Frozen - j.spec.Patience), e.At})
	}
	switch s := j.step(e.Step); e.Kind {
	case record.Behind:
		j.setbacks = append(j.setbacks, setback{e, maps.Clone(j.proven)})
	case record.CaughtUp:
		j.caughtUp(e)
	case record.Entered:
		if e.Abort {
			j.asked[s] = append(j.asked[s], e.Host)
		}
		// A host that replays a step in which it once took part gives it no new input. But one that was excluded
		// or killed may be admitted again while the step is still open, and only its new input may then count.
		anew := s.outcome == "" && !e.Replayed
		j.readmitted[e.Host] = anew && slices.Contains(j.excluded[s], e.Host)
		if anew {
			j.excluded[s] = slices.DeleteFunc(j.excluded[s], func(h record.Host) bool { return h == e.Host })
		}
		if _, again := s.entered[e.Host]; !again || anew {
			s.entered[e.Host] = e
		}
		j.open[e.Host] = e
		j.noteEntry(s, e)
	case record.Finished:
		j.finish(s, e)
	}
}

func (j *elasticJob) caughtUp(e record.Event) {
	j.CaughtUp++
	delete(j.replays, e.Host.Site)
	if int(e.Commits) >= len(j.histories) {
		j.violate(CatchingUp, "%s fetched the state after %d commits, of %d", e.Host, e.Commits, len(j.commits))
		return
	}
	for _, op := range e.Ops {
		if op.Output != record.Digest(sample.State(j.histories[e.Commits], op.Group)) {
			j.violate(CatchingUp, "%s fetched a wrong state of group %d after %d commits", e.Host, op.Group, e.Commits)
		}
	}
}

func (j *elasticJob) finish(s *step, e record.Event) {
	for i, op := range e.Ops {
		if op.Input != j.open[e.Host].Ops[i].Input {
			j.violate(InputsIntact, "input %d of %s was changed at %s", i, j.name(s), e.Host)
		}
	}
	if e.Replayed {
		j.replayed(s, e)
		if j.readmitted[e.Host] { // it was not, after all
			j.excluded[s] = append(j.excluded[s], e.Host)
		}
	}
	switch {
	case e.Outcome == record.Excluded:
		j.Exclusions++
		if !e.Replayed { // it may have taken part in the step before it fell behind
			j.excluded[s] = append(j.excluded[s], e.Host)
		}
	case s.outcome != "" && s.outcome != e.Outcome:
		j.violate(OneOutcome, "%s %s at %s and %s at %s", j.name(s), s.outcome, s.witness, e.Outcome, e.Host)
	case e.Outcome == record.Aborted:
		j.aborted(s, e)
	default:
		j.committed(s, e)
	}
}

// replayed demands that a site's hosts agree on a step that they replay, unless its first host was killed meanwhile.
func (j *elasticJob) replayed(s *step, e record.Event) {
	site := e.Host.Site
	kills := func(f *record.Fault) bool {
		return f.Do == "kill" && names(f, j.hostsOf([]string{site})[0].String())
	}
	for _, other := range j.replays[site] {
		if other.Step != e.Step || other.Outcome == e.Outcome {
			continue
		}
		if !slices.ContainsFunc(j.spellsBetween(j.open[e.Host].At, e.At), func(w world) bool { return slices.ContainsFunc(w.faults, kills) }) {
			j.violate(CatchingUp, "the replay of %s %s at %s and %s at %s", j.name(s), other.Outcome, other.Host, e.Outcome, e.Host)
		}
	}
	j.replays[site] = append(j.replays[site], e)
}

func (j *elasticJob) aborted(s *step, e record.Event) {
	if s.outcome == "" {
		j.Aborts++
	}
	if !slices.Contains(j.reasons[s], e.Error) {
		j.reasons[s] = append(j.reasons[s], e.Error)
		j.setbacks = append(j.setbacks, setback{e, maps.Clone(j.proven)})
	}
	s.outcome, s.witness = record.Aborted, e.Host.String()
}

func (j *elasticJob) committed(s *step, e record.Event) {
	if s.outcome == "" {
		j.firstCommit(s, e)
	}
	if !slices.Equal(e.Members, j.members[s]) || int(e.Commits) >= len(j.commits) || j.commits[e.Commits] != s {
		j.violate(OneMembership, "%s was commit %d among %v at %s, but not at %s, where it was among %v",
			j.name(s), e.Commits, e.Members, e.Host, s.witness, j.members[s])
		return
	}
	if !slices.Contains(e.Members, e.Host.Site) {
		j.Replays++
	}
	// The step is judged as one of a job that has only its members.
	among := &job{judge: j.judge, spec: j.spec, roots: j.spec.Sites()}
	among.spec.Hosts = j.hostsOf(e.Members)
	for _, op := range e.Ops {
		j.Results++
		if err := among.compare(s, among.spec.Members(op.Group)[0], op); err != nil {
			j.violate(ExactResults, "operation %d of group %d in %s, among %v, is wrong at %s: %v", op.Index, op.Group, j.name(s), e.Members, e.Host, err)
		}
	}
}

func (j *elasticJob) hostsOf(sites []string) []record.Host {
	return slices.DeleteFunc(slices.Clone(j.spec.Hosts), func(h record.Host) bool { return !slices.Contains(sites, h.Site) })
}

func (j *elasticJob) firstCommit(s *step, e record.Event) {
	s.outcome, s.witness, j.members[s] = record.Committed, e.Host.String(), e.Members
	if int(e.Commits) != len(j.commits) {
		return // committed reports it
	}
	if len(e.Members) < j.spec.MinSites {
		j.violate(OneMembership, "%s committed among only %v", j.name(s), e.Members)
	}
	history := j.histories[len(j.commits)]
	for _, site := range e.Members {
		j.proven[site] = e.At
	}
	for _, host := range j.hostsOf(e.Members) {
		if at := s.entered[host].At; at.Before(j.proven[host.Site]) {
			j.proven[host.Site] = at
		}
		switch entered, ok := s.entered[host]; {
		case !ok || entered.Abort:
			j.violate(OneOutcome, "%s committed at %s, though %s had not voted for it", j.name(s), e.Host, host)
		case entered.History != history:
			j.violate(CatchingUp, "%s voted in %s before it had caught up", host, j.name(s))
		}
	}
	if last := len(j.commits) - 1; last >= 0 && !slices.Equal(j.members[j.commits[last]], e.Members) {
		j.Regroupings++
		for _, site := range j.members[j.commits[last]] {
			if !slices.Contains(e.Members, site) { // it may never be told
				j.setbacks = append(j.setbacks, setback{record.Event{Kind: record.Behind, At: e.At, Host: record.Host{Site: site}}, maps.Clone(j.proven)})
			}
		}
	}
	j.Commits++
	j.commits, j.histories = append(j.commits, s), append(j.histories, sample.After(history, s.number, e.Members))
}

// judgeExclusions checks that no host was told to apply nothing of a step that counted its input.
func (j *elasticJob) judgeExclusions() {
	for _, s := range j.commits {
		for _, host := range j.excluded[s] {
			if slices.Contains(j.members[s], host.Site) {
				j.violate(OneMembership, "%s was excluded from %s, which committed among %v", host, j.name(s), j.members[s])
			}
		}
	}
}

// demandElastic adds what the elastic job owes. With no fault in force, every host commits a step
// with every site. Otherwise the members that can talk go on, if they are most of the sites.
func (w *Watch) demandElastic() {
	job := w.setup.Elastic
	for _, host := range job.Hosts {
		if len(w.world.faults) == 0 {
			w.owed[debt{host, aWholeCommit, job.Name}] = true
		} else if w.goesOn(host) {
			w.owed[debt{host, aCommit, job.Name}] = true
		}
	}
}

// goesOn reports whether a host is among most of the members, which can talk, and may leave the rest out.
// Those are taken to be all the sites, less any that it has heard of as late.
func (w *Watch) goesOn(host record.Host) bool {
	job := *w.setup.Elastic
	if members := w.seats[host]; members != nil {
		job.Hosts = slices.DeleteFunc(slices.Clone(job.Hosts), func(h record.Host) bool { return !slices.Contains(members, h.Site) })
	}
	able := slices.DeleteFunc(w.world.sitesHeard(&job, host), func(site string) bool {
		return slices.ContainsFunc(job.Hosts, func(h record.Host) bool { return h.Site == site && !w.seated[h] })
	})
	return slices.Contains(able, host.Site) && 2*len(able) > len(job.Sites()) && len(able) >= job.MinSites &&
		(len(able) == len(w.setup.Elastic.Sites()) || w.mayRegroup(&job, host))
}

// observeElastic follows which hosts are members, and what they have paid.
func (w *Watch) observeElastic(e record.Event) {
	job := w.setup.Elastic
	switch {
	case e.Kind == record.Faulted && e.Fault.Do == "kill":
		for _, host := range job.Hosts {
			w.seated[host] = w.seated[host] && !names(e.Fault, host.String())
		}
	case e.Job != job.Name:
	case e.Kind == record.Left || e.Kind == record.Behind:
		w.seated[e.Host] = false
		w.forgiveElastic()
	case e.Kind == record.Seats:
		w.seats[e.Host] = e.Members
		w.forgiveElastic()
	case e.Kind == record.Finished && e.Outcome == record.Aborted && w.lacksRoot(e):
		delete(w.owed, debt{e.Host, aCommit, job.Name})
	case e.Kind == record.Finished && e.Outcome == record.Committed:
		w.seated[e.Host] = slices.Contains(e.Members, e.Host.Site) && !w.replaying(e)
		if w.fresh[member{e.Job, e.Host}] && len(e.Members) == len(job.Sites()) && w.seated[e.Host] {
			delete(w.owed, debt{e.Host, aWholeCommit, job.Name})
		}
	case e.Kind == record.Entered:
		w.noteRoots(e)
		w.highest[e.Host] = [2]uint64{w.highest[e.Host][1], max(w.highest[e.Host][1], e.Step+1)}
	}
}

// forgiveElastic drops the debts of hosts that are no longer bound to go on.
func (w *Watch) forgiveElastic() {
	for _, host := range w.setup.Elastic.Hosts {
		if !w.goesOn(host) {
			delete(w.owed, debt{host, aCommit, w.setup.Elastic.Name})
		}
	}
}

// replaying reports whether a host had entered this step before: it was a member then, and may not be now.
func (w *Watch) replaying(e record.Event) bool { return w.highest[e.Host][0] > e.Step }
