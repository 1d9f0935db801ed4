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
	if len(c.results) == 0 {
		return nil
	}
	done, failed := c.results[0].result()
	if failed {
		c.giveUp(now)
	}
	if !done {
		return nil
	}
	j := c.elastic.job
	s, size := newStep(j, 0, 0, now), 1
	s.replay = replay{}
	for i, group := range c.groups {
		r := wire.NewReader(c.results[0][i].Take())
		s.number, s.members = r.U64(), mesh.SiteSet(r.U32())
		if r.Err() != nil { // see overrunResults
			c.elastic.overruns++
			c.giveUp(now)
			return nil
		}
		s.replay[group] = r.Rest()
		size += len(s.replay[group])
	}
	c.results, c.ahead = c.results[1:], min(aheadBytes/size+1, aheadCommits)
	c.advance(now)
	j.step = s
	return s
}

// replayOp gives an operation its result, unless the members ran another in its place.
func (s *Step) replayOp(now time.Time, o *Op) {
	r := wire.NewReader(s.replay[o.name.group])
	asked, size, rest := r.U64(), r.U64(), r.Rest()
	if r.Err() != nil || asked != o.asked.hash() || size != uint64(len(o.dst)) || len(rest) < len(o.dst) {
		s.failReplay(now)
		return
	}
	o.pieces = transfer.PiecesOf(rest[:len(o.dst)])
	s.replay[o.name.group] = rest[copy(o.dst, rest):]
	o.complete = true
	o.end()
}

// failReplay gives up the caller's state. The next must include this step, or the caller might fail at it for ever.
func (s *Step) failReplay(now time.Time) {
	e := s.job.elastic
	e.leastState = e.applied + 1
	e.fallBehind(now)
}

// sealReplay tells the site that this host has run the step, if the caller has taken all its results.
func (s *Step) sealReplay(now time.Time) {
	for _, rest := range s.replay {
		if len(rest) > 0 {
			s.failReplay(now)
			return
		}
	}
	s.voted = true
	s.job.elastic.ledger.Hold(now, s.job.elastic.applied+1)
}
