package commit

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/wire"
)

// Wills sum up the member's ledger, for hosts of its view that it cannot wait to tell.
func (m *Member) Wills() []mesh.Will {
	if f := m.round.refused; f.exists() {
		return m.views.willsOf(m.refusers(), m.ledger.aborted(f, false))
	}
	return m.views.willsOf(m.view.id, m.ledger)
}

// refusers stands for the view in a will whose last abort is only a refusal.
func (m *Member) refusers() uint64 { return mix(m.view.id, 1) }

// willsOf returns one, or two if only some of the run's hosts have its secret.
func (v *views) willsOf(heir uint64, l ledger) (wills []mesh.Will) {
	w := mesh.Will{Next: l.next, Commits: l.commits, Since: l.since, ClosedAt: l.closedAt}
	if len(l.runs) == 1 && !l.runs[0].fault.forgotten() {
		w.Site, w.Cause = l.runs[0].fault.Site, uint8(l.runs[0].fault.Cause)
	}
	for _, secret := range v.secrets() {
		w.Seal = secret.sealOf(heir, w)
		wills = append(wills, w)
	}
	return wills
}

// faultIn returns what a will says of the aborts since its last commit.
func faultIn(w mesh.Will, self mesh.Site) Fault {
	if w.Cause == 0 {
		return Fault{self, Forgotten, farBehind}
	}
	return Fault{Site: w.Site, Cause: Cause(w.Cause)}
}

// sealOf ties a will to its heir, and to its contents. With no secret that shows only damage, and no lie.
func (s Secret) sealOf(heir uint64, w mesh.Will) uint64 {
	contents := []uint64{w.Next, w.Commits, w.Since, w.ClosedAt, uint64(w.Site), uint64(w.Cause)}
	if s != (Secret{}) {
		return binary.BigEndian.Uint64(s.sign(forWill, wire.AppendU64s(wire.AppendU64s(nil, heir), contents...)))
	}
	for _, word := range contents {
		heir = mix(heir, word)
	}
	return heir
}

// isFor reports whether one of the run's hosts has left a will for this heir.
func (v *views) isFor(heir uint64, w mesh.Will) bool {
	return slices.ContainsFunc(v.secrets(), func(s Secret) bool { return s.sealOf(heir, w) == w.Seal })
}

// mayLeadTo spares a running job the checking of other jobs' wills, at every tick: no step commits without this host.
func (l *ledger) mayLeadTo(w mesh.Will) bool {
	return w.Commits == l.commits || w.Commits == l.commits+1
}

// Relays show their wills a few at a time. So a job is not given up for want of an outcome while they still show new ones.
const (
	readingPause = 5 * time.Second // over two of their turns
	mostRead     = 1024            // several times what a relay keeps
)

// Reading is what a host has been shown. The zero value is nothing.
type Reading struct {
	shown, news time.Time       // when any will last was, and one that was not in seen
	seen        map[uint64]bool // nil unless the job has seemed lost since it last ran
}

func (r *Reading) note(now time.Time, w mesh.Will) {
	r.shown = now
	if r.seen != nil && !r.seen[w.Seal] && len(r.seen) < mostRead {
		r.seen[w.Seal], r.news = true, now
	}
}

// finish begins to read them all, unless it has, and reports whether that is over.
func (r *Reading) finish(now time.Time) bool {
	if r.seen == nil {
		r.seen, r.news = map[uint64]bool{}, r.shown
	}
	return now.Sub(r.news) >= readingPause
}

// heardOut reports whether a host in doubt, whose run has been fenced, has had the time to learn its step's outcome.
// The fence may reach it before the wills do, or the word of a host that has closed the job. Meanwhile it decides nothing.
func (v *views) heardOut(now time.Time, r *Reading) bool {
	return now.Sub(firstTime(&v.fencedAt, now)) >= readingPause && r.finish(now)
}

// Inherit takes in a will of this member's view as it would its author's ledger: whatever was once true of a view stays true.
// The reasons for aborts are blurred, so it asks for them.
func (m *Member) Inherit(now time.Time, w mesh.Will) {
	m.cfg.Reading.note(now, w)
	if m.failure != healthy || !m.inView() || w.Next <= m.ledger.next || !m.ledger.mayLeadTo(w) {
		return
	}
	refused := w.Next > m.Next() && m.views.isFor(m.refusers(), w)
	if !refused && !m.views.isFor(m.view.id, w) {
		return
	}
	l := ledger{next: w.Next, commits: w.Commits, since: w.Since, closedAt: w.ClosedAt}
	if refused {
		l.next--
	}
	if l.since < l.next {
		l.runs = []run{{w.Since, faultIn(w, m.cfg.Self.Site)}}
	}
	if !l.Valid() {
		return
	}
	aborts := stretch{max(m.ledger.next, w.Since), w.Next}
	m.now = now
	m.adopt(l)
	if refused && m.ledger.next == l.next {
		m.refuse(faultIn(w, m.cfg.Self.Site))
	}
	if aborts.from < aborts.to && m.Next() == w.Next {
		m.history.wanted = append(m.history.wanted, aborts)
	}
	m.Tick(now)
}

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

func heirOf(job, seat uint64, f fate) uint64 { return mix(mix(job, seat), uint64(f)) }

// Wills returns one for each seat, present or last, whose hosts may be in it and behind. Those that have ended need none.
func (e *Elastic) Wills(ended, away func(mesh.Host) bool) (wills []mesh.Will) {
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
			return c == nil || c.last == nil || (!c.last.leaving && c.last.standing.seat == seat && c.last.record.steps.next < next)
		})
	}
	for _, seat := range r.seats {
		if lags(seat.Hosts, seat.id, r.steps.next) {
			wills = append(wills, e.views.willsOf(heirOf(r.job, seat.id, stillSeated), r.steps)...)
		}
	}
	for _, x := range r.exits {
		// A site that has a seat again may have been mended, and its hosts have then not lost theirs.
		if !r.sites().Has(x.site()) && lags(x.hosts, x.seat, maxCounter) {
			wills = append(wills, e.views.willsOf(heirOf(r.job, x.seat, r.fateOfExits()), ledger{commits: x.commits})...)
		}
	}
	return wills
}

func (r *record) fateOfExits() fate {
	switch {
	case len(r.seats) > 0:
		return leftOut
	case r.steps.finished():
		return jobFinished
	}
	return jobLost
}

// fateIn reports what a will says of this host's seat, if it is for that.
func (e *Elastic) fateIn(w mesh.Will) (fate, bool) {
	for f := range fates {
		if e.record.steps.mayLeadTo(w) && e.views.isFor(heirOf(e.record.job, e.standing.seat, f), w) {
			return f, e.failure == healthy && e.standing.seat != 0
		}
	}
	return 0, false
}

// isHeir reports whether a will is for this host's seat, and says something that it does not know.
func (e *Elastic) isHeir(w mesh.Will) bool {
	f, ok := e.fateIn(w)
	if f == stillSeated {
		return ok && w.Next > e.Next() && e.decided == e.Next()
	}
	return ok && f > e.fate
}

// Inherit takes in such a will. Outcome may then know of the step Next, and no other may begin until the record has caught up.
func (e *Elastic) Inherit(now time.Time, w mesh.Will) {
	e.cfg.Reading.note(now, w)
	f, _ := e.fateIn(w)
	was := e.record.steps
	committed := e.own.voted && w.Commits == was.commits+1
	fault := faultIn(w, e.cfg.Self.Site)
	if !e.isHeir(w) || (!committed && w.Commits != was.commits) || !fault.Valid() {
		return
	}
	switch {
	case e.decided != was.next:
	case committed:
		e.history.add(run{from: was.next})
		e.decided++
	case f == stillSeated:
		e.history.add(run{was.next, fault})
		e.history.wanted = append(e.history.wanted, stretch{was.next, was.next + 1})
		e.decided++
	}
	if f != stillSeated {
		e.fate = f
		e.exclusions++
		e.Resign(now)
	}
}
