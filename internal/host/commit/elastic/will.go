package elastic

import (
	"slices"
	"time"

	"github.com/braid-net/braid/internal/host/commit"
	"github.com/braid-net/braid/internal/proto/mesh"
)

// An elastic job's record is too large for a will, so each of its wills is for one seat, and says only how many steps had committed
// with that seat, and what has become of it. The heir's record, and so its part in Paxos, stays as it was.

// fate is what has become of a seat. It is folded into the seal, and the heir tries each.
type fate uint64

const (
	stillSeated fate = iota
	leftOut
	jobLost // it has been left out, and so have all since
	jobFinished
	fates
)

func heirOf(job, seat uint64, f fate) uint64 { return commit.Mix(commit.Mix(job, seat), uint64(f)) }

// Wills returns one for each seat, present or last, whose hosts may be in it and behind. Those that have ended need none.
func (e *Member) Wills(ended, away func(mesh.Host) bool) (wills []mesh.Will) {
	r := &e.record
	lags := func(hosts []mesh.Host, seat, next uint64) bool {
		far, plain := hosts[0].Site != e.cfg.Self.Site, e.delegate == nil
		if far && plain { // it hears nothing of other sites
			return slices.ContainsFunc(hosts, away)
		}
		if far || plain { // only their first host speaks to the others, and it may end before it has told them
			c := find(e.post.contacts(), hosts[0])
			crashed := ended(hosts[0]) && (c == nil || c.last == nil || !c.last.leaving)
			if slices.ContainsFunc(hosts[1:], func(h mesh.Host) bool { return away(h) || (crashed && h != e.cfg.Self && !ended(h)) }) {
				return true
			}
			hosts = hosts[:1]
		}
		return slices.ContainsFunc(hosts, func(h mesh.Host) bool {
			if h == e.cfg.Self || ended(h) {
				return false
			}
			c := find(e.post.contacts(), h)
			return c == nil || c.last == nil || (!c.last.leaving && c.last.standing.seat == seat && c.last.record.steps.Next < next)
		})
	}
	for _, seat := range r.seats {
		if lags(seat.Hosts, seat.id, r.steps.Next) {
			wills = append(wills, e.views.Secret.Will(heirOf(r.job, seat.id, stillSeated), r.steps))
		}
	}
	for _, x := range r.exits {
		// A site that has a seat again may have been mended, and its hosts have then not lost theirs.
		if !r.sites().Has(x.site()) && lags(x.hosts, x.seat, commit.MaxCounter) {
			wills = append(wills, e.views.Secret.Will(heirOf(r.job, x.seat, r.fateOfExits()), commit.Ledger{Commits: x.commits}))
		}
	}
	return wills
}

func (r *record) fateOfExits() fate {
	switch {
	case len(r.seats) > 0:
		return leftOut
	case r.steps.Finished():
		return jobFinished
	}
	return jobLost
}

// fateIn reports what a will says of this host's seat, if it is for that.
func (e *Member) fateIn(w mesh.Will) (fate, bool) {
	for f := range fates {
		if e.record.steps.MayLeadTo(w) && e.views.IsFor(heirOf(e.record.job, e.standing.seat, f), w) {
			return f, e.failure == commit.Healthy && e.standing.seat != 0
		}
	}
	return 0, false
}

// isHeir reports whether a will is for this host's seat, and says something that it does not know.
func (e *Member) isHeir(w mesh.Will) bool {
	f, ok := e.fateIn(w)
	if f == stillSeated {
		return ok && w.Next > e.Next() && e.decided == e.Next()
	}
	return ok && f > e.fate
}

// Inherit takes in such a will. Outcome may then know of the step Next, and no other may begin until the record has caught up.
func (e *Member) Inherit(now time.Time, w mesh.Will) {
	e.cfg.Reading.Note(now, w)
	f, _ := e.fateIn(w)
	was := e.record.steps
	committed := e.own.Voted && w.Commits == was.Commits+1
	fault := commit.FaultIn(w, e.cfg.Self.Site)
	if !e.isHeir(w) || (!committed && w.Commits != was.Commits) || !fault.Valid() {
		return
	}
	switch {
	case e.decided != was.Next:
	case committed:
		e.history.Add(commit.FaultRun{From: was.Next})
		e.decided++
	case f == stillSeated:
		e.history.Add(commit.FaultRun{From: was.Next, Fault: fault})
		e.history.Want(was.Next, was.Next+1)
		e.decided++
	}
	if f != stillSeated {
		e.fate = f
		e.exclusions++
		e.Resign(now)
	}
}
