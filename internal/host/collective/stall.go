package collective

import (
	"fmt"
	"time"

	"github.com/braid-net/braid/internal/host/commit"
	"github.com/braid-net/braid/internal/proto/diagnosis"
	"github.com/braid-net/braid/internal/proto/mesh"
)

// stallTime is how long a job may wait with nothing moving before operators are
// told. It is well above the pause that a dead relay or a cut link causes.
const stallTime = 7 * time.Second

// motion is what changes while a job gets anywhere, at this host or another.
type motion struct {
	commits uint64
	missing int    // bytes of this host's results
	chunks  uint16 // that the job's sites report: behind a slow link only these move
}

// stallWatch times how long a job has wanted to move, and has not.
type stallWatch struct {
	blocked bool            // Begin had no step to give
	seen    map[motion]bool // in this wait
	since   time.Time
	checked time.Time
}

func (j *Job) motion() motion {
	m := motion{commits: j.ledger.Commits()}
	if j.step != nil {
		m.missing = j.step.attempt.Missing()
	}
	table := j.engine.transport.Access.Table
	for _, site := range j.sites {
		for _, reported := range table[site].Work.Motions {
			if reported.Job == uint16(j.id) {
				m.chunks += reported.Chunks
			}
		}
	}
	return m
}

// watchForStall raises a diagnosis while the caller has waited long for a step that does not advance.
// A step that is open but has nothing under way is waiting for the caller, not the other way round, unless a host is missing.
func (j *Job) watchForStall(now time.Time) {
	const period, maxSeen = 250 * time.Millisecond, 256
	w := &j.stall
	if now.Sub(w.checked) < period {
		return
	}
	if j.elastic != nil {
		j.elastic.reportOutsiders(now, now.Add(4*period))
	}
	slept := now.Sub(w.checked) > stallTime/2
	_, inView := j.ledger.View()
	waiting := j.joined && ((w.blocked && !inView) || (j.step != nil && (j.step.sealed || j.step.pending() || j.lacksHost(now))))
	latest := j.motion()
	if !waiting || slept || len(w.seen) >= maxSeen {
		w.seen = nil
	}
	// Only a new figure is progress. A row leaves out a host's bytes whenever its report is late, and so may swing between the same few.
	if !w.seen[latest] {
		w.since = now
	}
	if w.seen == nil && waiting {
		w.seen = map[motion]bool{}
	}
	if waiting {
		w.seen[latest] = true
	}
	w.checked = now
	if waited := now.Sub(w.since); waited >= stallTime {
		suspect := j.ledger.Suspect(now)
		j.engine.transport.Access.Findings.RaiseUntil(now, now.Add(4*period), mesh.Diagnosis{Code: diagnosis.JobStalled, Subject: mesh.Subject{Site: suspect.Site},
			Detail: fmt.Sprintf("has kept job %q stalled for %.0f s (%v)", j.cfg.Name, waited.Seconds(), suspect)})
	}
}

func (j *Job) lacksHost(now time.Time) bool {
	return j.elastic == nil && j.ledger.Suspect(now).Cause == commit.Silent
}

// reportOutsiders tells operators of the sites that an elastic job goes on without. One host speaks for the job.
func (e *Elastic) reportOutsiders(now, until time.Time) {
	j := e.job
	if !e.usable || j.engine.transport.Self() != j.cfg.Hosts[0][0] {
		return
	}
	left, returning := e.ledger.Outsiders(now)
	for _, site := range (left | returning).Sites() {
		what := "is not a member of"
		if returning.Has(site) {
			what = "is catching up with"
		}
		j.engine.transport.Access.Findings.RaiseUntil(now, until, mesh.Diagnosis{Code: diagnosis.SiteLeftOut, Subject: mesh.Subject{Site: site},
			Detail: fmt.Sprintf("%s job %q, which has %d members and needs %d", what, j.cfg.Name, len(j.sites), j.cfg.MinSites)})
	}
}
