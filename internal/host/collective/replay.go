package collective

import (
	"maps"
	"slices"
	"time"

	"github.com/braid-net/braid/internal/host/catchup"
	"github.com/braid-net/braid/internal/host/commit"
	"github.com/braid-net/braid/internal/host/reduce"
	"github.com/braid-net/braid/internal/host/transfer"
)

// A step that committed without this site is replayed. The caller runs it as any other, and gets the members' results;
// its own inputs are not read. It commits once all the site's hosts have run it, and if one cannot they all fall behind.

var committed = commit.Outcome{Committed: true}

// becomeReplay makes a step the one that is due.
func (s *Step) becomeReplay(now time.Time, due *catchup.Replay) {
	s.number, s.members, s.replay = due.Number, due.Members, due
	s.job.elastic.Served(now)
}

// replayOp gives an operation its result, unless the members ran another in its place.
func (s *Step) replayOp(now time.Time, o *Op) {
	if s.unserved {
		return
	}
	pieces, same := s.replay.Next(o.group, o.asked.Hash(), o.dst)
	if !same {
		s.failReplay(now)
		return
	}
	o.pieces = pieces
	o.complete = true
	o.end()
}

// failReplay gives up the caller's state. The next must include this step, or the caller might fail at it for ever.
// But a late site's step may never commit without that site.
func (s *Step) failReplay(now time.Time) {
	e := s.job.elastic
	e.NeedNextStep()
	if s.unserved {
		e.BeginLateReserve()
	}
	e.fallBehind(now)
}

// sealReplay tells the site that this host has run the step, if the caller has taken all its results, under the members' labels.
func (s *Step) sealReplay(now time.Time) {
	if s.unserved {
		return
	}
	if s.labels != s.replay.Labels || !s.replay.Exhausted() {
		s.failReplay(now)
		return
	}
	s.comparing = !s.foundersAgree(now)
	if s.comparing {
		return
	}
	s.voted = true
	s.job.elastic.ledger.Hold(now, s.job.elastic.Applied()+1)
}

// copyResults has the workers copy a step's results, if a site will need them. That is done before the
// vote, since by the time of the commit the caller may have been told of a doubt, and have its buffers back.
func (s *Step) copyResults() {
	if e := s.job.elastic; e == nil || s.copies != nil || !e.WantsResults() {
		return
	}
	s.copies = map[uint32]*transfer.Copy{}
	for _, group := range slices.Sorted(maps.Keys(s.groups)) {
		var results []catchup.Result
		for _, o := range s.groups[group] {
			results = append(results, catchup.Result{Asked: o.asked.Hash(), Bytes: o.dst})
		}
		c := catchup.NewCopy(s.head(), results)
		s.copies[group] = c
		for first := 0; first < c.Pieces(); first += reduce.ReviewBatch {
			s.groups[group][0].run.Read(func() {
				for i := first; i < min(first+reduce.ReviewBatch, c.Pieces()); i++ {
					c.Fill(i)
				}
			})
		}
	}
}

func (s *Step) head() catchup.Head {
	return catchup.Head{Number: s.number, Members: s.members, Labels: s.labels}
}

// foundersAgree reports whether a step that lacks nothing else may have this host's vote.
func (s *Step) foundersAgree(now time.Time) bool {
	e := s.job.elastic
	if e == nil {
		return true
	}
	summing := s.job.set
	if !e.seen.member {
		summing = e.Members()
	}
	switch found, pending := e.Compare(now, s.job.groups, summing); {
	case s.replay != nil && e.Exempted(): // it has fetched the members' state since
		return true
	case s.replay != nil && found.Cause != 0:
		s.failReplay(now)
	case s.replay != nil:
		return !pending
	case found.Cause != 0:
		s.spoilt = true
		e.ledger.Abort(now, s.number, found)
	case pending:
		e.ledger.Open(now, s.number) // so that a silent peer is left out, though the step has no operation
	default:
		return true
	}
	return false
}
