package collective

import (
	"fmt"
	"slices"
	"time"

	"github.com/braid-net/braid/internal/host/commit"
	"github.com/braid-net/braid/internal/proto/mesh"
)

// When an elastic job's members change, the open step starts again among the new
// ones, from the inputs, which are intact. Nothing that was summed is kept, and the
// new view names the chunks, so no input of a site that has left can find a slot.

// Observe says that the caller will use the operation's result as soon as it has
// one. Until then an elastic job keeps quiet about it, so that it can be replaced.
func (o *Op) Observe() {
	o.observed, o.step.observed = true, true
	if o.complete {
		o.end()
	}
}

// Watch tells the site's other hosts that this one's caller waits for a result before the commit.
func (s *Step) Watch(now time.Time) {
	if s.job.elastic != nil {
		s.watched = true
		s.job.settle(now)
	}
}

// Watched reports whether results are to be passed on before the commit: always if that cannot
// spoil them, and else once some host of the site has called Watch.
func (s *Step) Watched() bool {
	e := s.job.elastic
	return e == nil || s.replay != nil || s.watched || (e.ledger.Watched() && e.ledger.Next() == s.number)
}

// announces reports whether the operation's end is to be told before the step's.
func (o *Op) announces() bool { return o.observed || o.step.job.elastic == nil }

// suspend stops the step's attempt, and reports whether there can be another. There cannot if the caller has
// its buffers back, or has seen a result, from which it may have made another input or changed its state.
func (s *Step) suspend() (again bool) {
	if !s.rerunnable() {
		s.Detach()
		return false
	}
	s.attempt.Stop()
	for _, o := range s.ops {
		o.run, o.pieces, o.complete = nil, nil, false
	}
	return true
}

func (s *Step) rerunnable() bool {
	used := func(o *Op) bool { return o.complete && o.observed }
	return !s.detached && !slices.ContainsFunc(s.ops, used)
}

// spare returns the sites that a trial may go without (see commit/trial.go). If it comes to nothing, the caller must not notice.
func (s *Step) spare() mesh.SiteSet {
	if s.job.furthest > s.number { // the step has ended elsewhere, and a trial would drop what has come for the next
		return 0
	}
	if !s.sealed || s.voted || s.detached || s.abandoned || s.spoilt || s.attempt.Spoilt() || s.replay != nil || s.observed || s.job.cfg.ErrorFeedback {
		return 0
	}
	return ^s.roots
}

// renew makes a suspended step a new one in a view. It keeps what the caller has said, and no operation has started.
func (s *Step) renew(now time.Time, view uint64) {
	*s = Step{job: s.job, number: s.number, groups: s.groups, ops: s.ops, labels: s.labels, stopwatch: s.stopwatch,
		sealed: s.sealed, watched: s.watched, awaited: s.awaited, observed: s.observed}
	s.newAttempt(now, view)
	if s.sealed {
		s.attempt.Seal()
	}
}

// resume runs a suspended step again in a new view, or else asks for an abort.
func (s *Step) resume(now time.Time, view uint64, again bool) {
	if !again || s.abandoned {
		s.Detach()
		s.repeatAbort(now)
		return
	}
	s.renew(now, view)
	s.job.reduction.ExpectGroups(len(s.groups))
	for _, o := range s.ops {
		s.launch(now, o)
	}
	s.advance(now)
}

// repeatAbort asks the new members for the abort that the step needs.
func (s *Step) repeatAbort(now time.Time) {
	j := s.job
	switch {
	case s.request.Cause != 0:
		j.ledger.Abort(now, s.number, s.request)
	case s.abandoned:
		j.ledger.Expire(now, s.number)
	default:
		site := j.engine.transport.Self().Site
		if changed := s.members ^ j.elastic.Members(); changed != 0 {
			site = changed.Sites()[0]
		}
		j.ledger.Abort(now, s.number, commit.Fault{Site: site, Cause: commit.Regrouped,
			Detail: "the site left, joined or fell silent after a result had been used"})
	}
}

// rankRoot returns the rank that a broadcast's root, which an elastic job names by
// site, has among the present members. It reports false if it has none.
func (o *Op) rankRoot(now time.Time) (rank uint8, ok bool) {
	s, j := o.step, o.step.job
	if j.elastic == nil || o.asked.Kind != Broadcast {
		return o.asked.Root, true
	}
	root := mesh.Site(o.asked.Root)
	s.roots = s.roots.With(root)
	switch awaited := j.elastic.ledger.Insist(now, s.number, root); {
	case j.set.Has(root):
	case awaited: // the step is run again once that site is back
		j.ledger.Open(now, s.number)
		return o.asked.Root, false
	default:
		detail := fmt.Sprintf("the root of operation %d of group %d is not a member", o.index, o.group)
		j.ledger.Abort(now, s.number, commit.Fault{Site: root, Cause: commit.Regrouped, Detail: detail})
		return o.asked.Root, false
	}
	return uint8(slices.Index(j.sites, root)), true
}
