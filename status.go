package braid

import (
	"cmp"
	"slices"
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
)

// recentFor is how long a step that is not a job's last is reported. A PyTorch run has many jobs that are idle, and should cost little.
const recentFor = 5 * time.Minute

// addStatusesLocked tells the relays, and so every operator, of the jobs that no better placed host reports.
func (e *Endpoint) addStatusesLocked(now time.Time, w *mesh.Work) {
	var statuses []mesh.JobStatus
	for j := range e.jobs {
		status := mesh.JobStatus{ID: j.statusIDLocked(), Host: e.core.Self().ID, Phase: j.phaseLocked()}
		status.Wait.Seconds = uint32(now.Sub(j.record.waitingSince(now, status.Phase)) / time.Second)
		if !e.isReportedLocked(now, &status) {
			j.describeLocked(now, &status)
			statuses = append(statuses, status)
		}
	}
	slices.SortFunc(statuses, func(a, b mesh.JobStatus) int { return cmp.Compare(a.ID, b.ID) }) // so that the same ones fit each time
	for _, status := range statuses {
		w.AddStatus(status)
	}
}

func (e *Endpoint) isReportedLocked(now time.Time, own *mesh.JobStatus) bool {
	access := e.core.Access
	for site := range access.Table {
		row := &access.Table[site]
		for i := range row.Work.Statuses {
			other := &row.Work.Statuses[i]
			// A row that is going stale is taken over before it is no longer shown.
			fresh := row.Age+min(now.Sub(access.TableAt), mesh.NeverHeard) < mesh.RowLife*2/3
			if other.ID == own.ID && fresh && other.Relieves(mesh.Site(site), own, e.core.Self().Site) {
				return true
			}
		}
	}
	return false
}

// statusIDLocked tells the job from others of its name. An elastic job's hosts need not list the same ones.
func (j *Job) statusIDLocked() uint32 {
	if elastic := j.core.Elastic(); elastic != nil {
		return uint32(cmp.Or(elastic.Founding(), j.record.roster))
	}
	return uint32(j.record.roster)
}

func (j *Job) phaseLocked() mesh.Phase {
	switch r := &j.record; {
	case j.core.Ledger().Err() != nil:
		return mesh.Failed
	case !j.core.Joined():
		return mesh.Joining
	case j.behindLocked() || !j.membersLocked().Has(j.endpoint.core.Self().Site):
		return mesh.CatchingUp
	case !r.blocked.IsZero() || (r.step != nil && r.step.core.Waiting()):
		return mesh.Syncing
	}
	return mesh.Computing
}

func (j *Job) membersLocked() mesh.SiteSet {
	if elastic := j.core.Elastic(); elastic != nil && j.core.Joined() {
		return elastic.Members()
	}
	return mesh.SetOf(j.siteIDs...)
}

func (j *Job) describeLocked(now time.Time, status *mesh.JobStatus) {
	r := &j.record
	status.Name, status.Members = r.title, j.membersLocked()
	status.Commits, status.Aborts, status.Bytes = j.core.Ledger().Commits(), r.aborts, uint64(r.input*r.hosts)
	if status.Wait.Seconds > 0 { // before that, the answer changes faster than anyone could read it
		status.Wait.Site, status.Wait.Reason = j.awaitedLocked(now)
	}
	for i, s := range r.recent {
		if i < len(r.recent)-1 && now.Sub(s.ended) > recentFor {
			continue
		}
		step := mesh.StepStatus{Number: *s.number, EndedMillis: uint64(max(s.ended.UnixMilli(), 0)),
			SyncMicros: uint64(s.sync.Microseconds()), FloorMillis: uint64(s.floor.Milliseconds()), Last: s.last}
		if s.outcome == outcomeAborted {
			step.Outcome, step.Last = "aborted: "+s.causeName(), mesh.Awaited{Site: s.fault.Site, For: mesh.NeedAnswer}
		} else if s.outcome != outcomeCommitted {
			step.Outcome = string(s.outcome)
		}
		status.Steps = append(status.Steps, step)
	}
}

func (j *Job) awaitedLocked(now time.Time) (site mesh.Site, reason string) {
	r, f := &j.record, j.core.Ledger().Suspect(now)
	if r.step == nil {
		return f.Site, f.Detail
	}
	if !r.timedOut.IsZero() && now.Sub(r.step.core.Timing().Entered) < time.Second { // nothing is known of this try yet
		f = r.recent[len(r.recent)-1].fault
	} else if from, ok := r.step.core.Receiving(); ok {
		return from, "data is on its way"
	}
	return f.Site, f.Detail
}

func (r *jobRecord) waitingSince(now time.Time, phase mesh.Phase) time.Time {
	switch {
	case phase == mesh.Joining:
		return r.opened
	case phase != mesh.Syncing:
		return now
	case !r.timedOut.IsZero():
		return r.timedOut
	case r.step != nil && r.step.core.Waiting():
		return r.step.core.Timing().Entered
	}
	return r.blocked
}
