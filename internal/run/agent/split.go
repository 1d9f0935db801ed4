package agent

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/braid-net/braid"
)

// If the steps of two jobs always overlap, some step has always been seen, and cannot be taken back. The agent that stops then splits it:
//
//  1. Every host freezes the step: it takes no votes, and no more operations than the furthest member of each group has begun.
//  2. Once all have that many, they commit those as one of the library's steps. No rank hears of that.
//  3. The rest is another of the library's steps, of which nothing has been seen. Barriers stand for the first part, so that operations keep their numbers.
//
// The ranks' step commits or aborts with its last part. The first has a purpose, so that no host can take it for the last.

const (
	splitPurpose = "the first part of a step"
	// splitAfter is how often a cut is sought in vain before that. Steps that only nest need no more.
	splitAfter = 2
	// freezeTime is how long ranks that lag are waited for. They may need something that is frozen.
	freezeTime = 5 * time.Second
	noGroup    = -1
)

var errSplit = errors.New("the first part of the step has committed")

// A tally counts operations by group.
type tally map[int]int

// An order is to freeze the present step at some limits, unless it says otherwise.
type order struct {
	Limits tally   `json:"limits"`
	Thaw   bool    `json:"thaw"`
	Split  *uint64 `json:"split"` // the step, which is frozen
	// NoVotesFrom, with Thaw, keeps hosts from sealing that step or a later one, which could then not be split. Zero lets them.
	NoVotesFrom uint64 `json:"no_votes_from"`
}

// frozen is the answer of a host that has obeyed.
type frozen struct {
	Step   uint64 `json:"step"`
	Begun  tally  `json:"begun"`
	Sealed bool   `json:"sealed"` // and so not frozen
}

// parts is a step's side of that. The job's lock guards it.
type parts struct {
	begun   tally
	kept    tally        // of those, in parts that have committed
	keptOps []*operation // unless that was at the last agent

	frozen    bool
	freezer   *line // nil for this agent
	limits    tally
	splitting bool          // the driver is to commit what has been begun
	split     chan struct{} // tells it so; holds one
}

// obey returns nil if the step is not frozen for that host.
func (j *job) obey(asker *line, o order) *frozen {
	j.mu.Lock()
	defer j.mu.Unlock()
	s := j.current
	if s.lib != nil {
		j.lib.Pin() // the rest of a step must find its groups where the first part did
	}
	switch {
	case s.splitting || (s.frozen && s.freezer != asker):
		return nil
	case o.Thaw:
		j.noVotesFrom, j.voteHolder = o.NoVotesFrom, asker
		s.thawLocked()
		return nil
	case isClosed(s.gathered):
		s.thawLocked()
		return &frozen{Step: s.index, Sealed: true}
	case s.lib == nil || s.failed || s.moved || (o.Split != nil && (!s.frozen || *o.Split != s.index)):
		s.thawLocked()
		return nil
	case o.Split != nil:
		s.splitting, j.holds[asker], j.noVotesFrom = true, hold{from: s.index}, 0
		s.split <- struct{}{}
	}
	s.frozen, s.freezer, s.limits = true, asker, o.Limits
	j.announceLocked()
	return &frozen{Step: s.index, Begun: maps.Clone(s.begun)}
}

func (s *step) thawLocked() {
	s.frozen, s.splitting = false, false
	select {
	case <-s.split:
	default:
	}
	s.job.announceLocked()
}

// awaitThawLocked returns once the step may take an operation of a group, or a vote for noGroup. It unlocks the job meanwhile.
func (s *step) awaitThawLocked(group int) {
	j := s.job
	barred := func() bool {
		return (s.frozen && s.begun[group] >= s.limits[group]) || (group == noGroup && j.noVotesFrom != 0 && s.index >= j.noVotesFrom)
	}
	for barred() && !isClosed(s.gathered) && j.ctx.Err() == nil {
		changed := j.changed
		j.mu.Unlock()
		select {
		case <-changed:
		case <-s.gathered:
		case <-j.ctx.Done():
		}
		j.mu.Lock()
	}
}

func (s *step) isSplitting() bool {
	s.job.mu.Lock()
	defer s.job.mu.Unlock()
	return s.splitting
}

// keepPart is for a first part that has committed. It makes the rest a step that has not begun.
func (s *step) keepPart() {
	s.job.mu.Lock()
	defer s.job.mu.Unlock()
	for _, o := range s.operations {
		o.kept = true
	}
	s.kept, s.keptOps = maps.Clone(s.begun), append(s.keptOps, s.operations...)
	s.lib, s.operations, s.seen = nil, nil, false
	s.thawLocked()
}

func (s *step) standInForKeptLocked() {
	for number, count := range s.kept {
		group, _ := s.job.lib.Group(number) // with none, the step aborts
		for range count {
			s.lib.Barrier(s.job.ctx, group)
		}
	}
}

// owesKeptLocked reports whether a rank has yet to be answered about a part that has committed. It would ask the next agent again.
func (s *step) owesKeptLocked() bool {
	return slices.ContainsFunc(s.keptOps, func(o *operation) bool { return !o.answered.Load() })
}

// split tries to split the job's present step, and to hold the rest of it.
func (p *pauser) split(ctx context.Context) {
	ctx, cancel := p.until(ctx, func() bool { return p.paused || p.hopelessLocked() }) // another agent may have paused it, and gone
	defer cancel()
	if !sleep(ctx, 10*time.Millisecond) {
		return
	}
	p.release(ctx)
	var limits tally
	var last, noVotesFrom uint64
	for end := time.Now().Add(freezeTime); time.Now().Before(end) && sleep(ctx, 10*time.Millisecond); {
		answers := p.order(ctx, order{Limits: limits})
		for _, heard := range answers {
			if heard.Frozen != nil && heard.Frozen.Sealed {
				noVotesFrom = max(noVotesFrom, heard.Frozen.Step+1)
			}
		}
		step, most, level := compare(answers)
		switch {
		case most == nil || (limits != nil && step != last):
			p.order(ctx, order{Thaw: true, NoVotesFrom: noVotesFrom})
			limits = nil
		case level && maps.Equal(most, limits):
			p.order(ctx, order{Split: &step})
			return
		default:
			last, limits = step, most
		}
	}
	p.order(ctx, order{Thaw: true})
}

func (p *pauser) order(ctx context.Context, o order) map[braid.Addr]answer {
	own := p.obey(nil, o)
	answers := p.askAll(ctx, question{Job: p.spec.Name, Order: &o}, true)
	answers[p.self] = answer{Frozen: own}
	return answers
}

// compare returns the most that any site has begun, and whether all have; or nil unless every host has frozen the same step.
func compare(answers map[braid.Addr]answer) (step uint64, most tally, level bool) {
	most, sites, steps := tally{}, map[string]tally{}, map[uint64]bool{}
	for host, heard := range answers {
		if heard.Frozen == nil || heard.Frozen.Sealed {
			return 0, nil, false
		}
		if sites[host.Site] == nil {
			sites[host.Site] = tally{}
		}
		step, steps[heard.Frozen.Step] = heard.Frozen.Step, true
		for group, count := range heard.Frozen.Begun {
			sites[host.Site][group], most[group] = count, max(most[group], count)
		}
	}
	if len(steps) > 1 {
		return 0, nil, false
	}
	return step, most, !slices.ContainsFunc(slices.Collect(maps.Values(sites)), func(t tally) bool { return !maps.Equal(t, most) })
}
