package collective

import (
	"time"

	"github.com/braid-net/braid/internal/host/commit"
	"github.com/braid-net/braid/internal/host/transfer"
	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/wire"
)

// replay holds, by group, the results of a step that committed without this site.
// The caller runs the step as any other, and gets those; its own inputs are not read.
// It commits once all the site's hosts have run it, and if one cannot they all fall behind.
type replay map[uint32][]byte

var committed = commit.Outcome{Committed: true}

// nextStep returns the step that follows the caller's state, once its results have come.
func (c *catchUp) nextStep(now time.Time) *Step {
	if !c.unpack(now) {
		return nil
	}
	j := c.elastic.job
	s := newStep(j, 0, 0, now)
	c.serve(now, s)
	j.step = s
	return s
}

// pastStep is one that the members have committed.
type pastStep struct {
	number  uint64
	members mesh.SiteSet
	labels  commit.Labels
	replay  replay
	fetched map[uint32][]byte // as they came
}

// unpack reports whether that step is due, and if so has read its results.
func (c *catchUp) unpack(now time.Time) bool {
	if c.due != nil || len(c.results) == 0 {
		return c.due != nil
	}
	done, failed := c.results[0].result()
	if failed {
		c.giveUp(now)
	}
	if !done {
		return false
	}
	s, size := &pastStep{replay: replay{}, fetched: map[uint32][]byte{}}, 1
	for i, group := range c.groups {
		s.fetched[group] = c.results[0][i].Take()
		r := wire.NewReader(s.fetched[group])
		s.number, s.members, s.labels = r.U64(), mesh.SiteSet(r.U32()), wire.Read[commit.Labels](&r)
		if r.Err() != nil { // see overrunResults
			c.elastic.overruns++
			c.giveUp(now)
			return false
		}
		s.replay[group] = r.Rest()
		size += len(s.replay[group])
	}
	c.sizes.result = size
	c.inflow.take(now, size)
	c.due, c.results, c.ahead = s, c.results[1:], min(int(min(aheadBytes, c.intake(aheadTime)+float64(size)))/size+1, aheadCommits)
	return true
}

// serve makes a step the replay of the one that is due.
func (c *catchUp) serve(now time.Time, s *Step) {
	s.number, s.members, s.replayedLabels, s.replay = c.due.number, c.due.members, c.due.labels, c.due.replay
	c.served, c.due = c.due.fetched, nil
	c.advance(now)
}

// replayOp gives an operation its result, unless the members ran another in its place.
func (s *Step) replayOp(now time.Time, o *Op) {
	if s.unserved {
		return
	}
	r := wire.NewReader(s.replay[o.group])
	asked, size, rest := r.U64(), r.U64(), r.Rest()
	if r.Err() != nil || asked != o.asked.Hash() || size != uint64(len(o.dst)) || len(rest) < len(o.dst) {
		s.failReplay(now)
		return
	}
	o.pieces = transfer.PiecesOf(rest[:len(o.dst)])
	s.replay[o.group] = rest[copy(o.dst, rest):]
	o.complete = true
	o.end()
}

// failReplay gives up the caller's state. The next must include this step, or the caller might fail at it for ever.
// But a late site's step may never commit without that site.
func (s *Step) failReplay(now time.Time) {
	e := s.job.elastic
	e.leastState = min(e.applied+1, e.ledger.Commits())
	if s.unserved {
		e.beginLateReserve()
	}
	e.fallBehind(now)
}

// sealReplay tells the site that this host has run the step, if the caller has taken all its results, under the members' labels.
func (s *Step) sealReplay(now time.Time) {
	if s.unserved {
		return
	}
	if s.labels != s.replayedLabels {
		s.failReplay(now)
		return
	}
	for _, rest := range s.replay {
		if len(rest) > 0 {
			s.failReplay(now)
			return
		}
	}
	s.comparing = !s.foundersAgree(now)
	if s.comparing {
		return
	}
	s.voted = true
	s.job.elastic.ledger.Hold(now, s.job.elastic.applied+1)
}
