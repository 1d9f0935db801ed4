package collective

import (
	"time"

	"github.com/braid-net/braid/internal/host/commit"
	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/wire"
)

// replay holds, by group, the results of a step that committed without this site.
// The caller runs the step as any other, and gets those; its own inputs are not read.
type replay map[uint32][]byte

// nextStep returns the step that follows the caller's state, once its results have come.
func (c *catchUp) nextStep(now time.Time) *Step {
	j := c.elastic.job
	c.advance(now)
	if !c.loaded {
		return nil
	}
	blobs, ok := c.take(false, c.elastic.applied+1)
	if !ok {
		c.awaited = true
		return nil
	}
	s := newStep(j, 0, 0, now)
	s.replay, s.replaysCommit = blobs, c.elastic.applied+1
	size := 1
	for group, blob := range blobs {
		r := wire.NewReader(blob)
		s.number, s.members = r.U64(), mesh.SiteSet(r.U32())
		s.replay[group] = r.Rest()
		size += len(blob)
	}
	c.ahead = uint64(min(aheadBytes/size+1, aheadCommits))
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
	s.replay[o.name.group] = rest[copy(o.dst, rest):]
	o.complete = true
	o.end()
}

// failReplay gives up the caller's state. The next must include this step, or the caller might fail at it for ever.
func (s *Step) failReplay(now time.Time) {
	s.job.elastic.leastState = s.replaysCommit
	s.job.elastic.fallBehind(now)
}

// endReplay commits the step, if the caller has taken all its results.
func (s *Step) endReplay(now time.Time) {
	for _, rest := range s.replay {
		if len(rest) > 0 {
			s.failReplay(now)
			return
		}
	}
	s.end(commit.Outcome{Committed: true})
	if s.request.Cause != 0 { // the caller takes it for aborted, and may never look at the outcome
		s.failReplay(now)
		return
	}
	// A caller that had to wait for results is as level as replaying can make it. Were it
	// to ask for a seat only as it begins a step, a far site would always be a moment too late.
	if e := s.job.elastic; e.catchUp != nil && e.catchUp.awaited && !e.seen.member {
		s.job.now, e.catchUp.awaited = now, false
		e.ledger.Ready(now, e.applied)
	}
}
