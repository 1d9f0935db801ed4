package apitest

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/braid-net/braid"
)

// trainUntil sums gradients, sharing and catching up as needed, until a step commits among these sites.
func trainUntil(t *testing.T, m member, site int, members ...string) {
	const count = 30001
	state := func() []byte { return bytes.Repeat(fmt.Append(nil, m.Commits()), 100_000) }
	for {
		if m.Behind() {
			if states := must(m.CatchUp(t.Context())); !bytes.Equal(states[0], state()) {
				t.Errorf("site %d fetched a wrong state", site)
			}
		}
		s, sum := must(m.Begin(t.Context())), garbage(4*count)
		s.AllReduce(t.Context(), m.group, sum, gradient(braid.F32, site, count), braid.F32, braid.Sum)
		err := s.Commit(t.Context())
		if m.group.StateWanted() {
			m.group.ShareStateAfter(m.Commits(), state())
		}
		if aborted, ok := errors.AsType[*braid.AbortedError](err); ok && aborted.Cause == braid.TooFew {
			continue
		}
		took := s.Members()
		want := whole(braid.F32, count, func(i int) (total int) {
			for _, name := range took {
				total += input(slices.Index(siteNames, name), i)
			}
			return total
		})
		if err != nil || !bytes.Equal(sum, want) {
			t.Errorf("site %d: step %d among %v is wrong: %v", site, s.Number(), took, err)
			return
		}
		if slices.Equal(took, members) {
			return
		}
	}
}

func elasticConfig(t *testing.T, sites, least int) braid.JobConfig {
	cfg := jobConfig(t, sites, 0)
	cfg.MinSites, cfg.Patience = least, time.Minute // so that a busy machine excludes nobody
	return cfg
}

func TestAnElasticJobShrinksToOneSiteAndGrowsAgain(t *testing.T) {
	t.Parallel()
	cfg := elasticConfig(t, 3, 1)
	members := joinAll(t, shared.endpoints, cfg)
	for first := range members {
		each(len(members)-first, func(i int) { trainUntil(t, members[first+i], first+i, siteNames[first:]...) })
		if first < len(members)-1 {
			members[first].Close()
		}
	}
	each(len(members), func(site int) {
		if site < len(members)-1 {
			members[site] = join(shared.endpoints[site], cfg)
			if _, err := members[site].Begin(t.Context()); !errors.Is(err, braid.ErrExcluded) {
				t.Errorf("a site that has not caught up began a step, with %v", err)
			}
		}
		trainUntil(t, members[site], site, siteNames...)
	})
}

func TestASiteThatTheFoundersNeverHeardOfJoins(t *testing.T) {
	t.Parallel()
	members := joinAll(t, shared.endpoints, elasticConfig(t, 2, 2))
	each(2, func(site int) { trainUntil(t, members[site], site, siteNames[:2]...) })
	late := join(shared.endpoints[2], elasticConfig(t, 3, 2))
	defer late.Close()
	all := append(slices.Clone(members), late)
	each(3, func(site int) { trainUntil(t, all[site], site, siteNames...) })
}

func TestAnElasticJobRefusesAnOperationWhoseShapeDependsOnItsMembers(t *testing.T) {
	t.Parallel()
	members := joinAll(t, shared.endpoints, elasticConfig(t, 2, 1))
	wantAborted(t, step(t, members, func(_ int, s *braid.Step, g *braid.Group) {
		s.AllGather(t.Context(), g, make([]byte, 8), make([]byte, 4))
	}), "an elastic job has none")
}

// What a site's rounding loses of an average is kept in units of the members' weights. Fed back
// once the heaviest has gone, it would count hundreds of times over.
func TestErrorFeedbackDoesNotOutliveTheMembersThatItWasWeighedAmong(t *testing.T) {
	t.Parallel()
	const count = 100_000
	cfg := elasticConfig(t, 3, 2)
	cfg.Codec, cfg.ErrorFeedback = braid.Int8, true
	cfg.Weights = map[string]int{siteNames[0]: 999, siteNames[1]: 1000, siteNames[2]: 1000}
	members := joinAll(t, shared.endpoints, cfg)
	// Every site has the same input, so that is also the average.
	src := make([]byte, 4*count)
	for i := range count {
		binary.LittleEndian.PutUint32(src[4*i:], math.Float32bits(float32(math.Sin(float64(i)))))
	}
	average := func(members []member) {
		each(len(members), func(site int) {
			s, dst := must(members[site].Begin(t.Context())), garbage(len(src))
			s.AllReduce(t.Context(), members[site].group, dst, src, braid.F32, braid.Average)
			err := s.Commit(t.Context())
			var worst float64
			for i := range count {
				got := math.Float32frombits(binary.LittleEndian.Uint32(dst[4*i:]))
				worst = max(worst, math.Abs(float64(got)-math.Sin(float64(i))))
			}
			if bound := 2 * (math.Pow(1+1.0/250, 3) - 1); err != nil || !(worst <= bound) {
				t.Errorf("among %v the average is off by %.3g, and the bound is %.3g: %v", s.Members(), worst, bound, err)
			}
		})
	}
	average(members)
	members[0].Close()
	average(members[1:])
}

// A caller that aborts an unsealed step applies nothing, and may not look at the outcome, as when a
// Python block raises. A replayed step has committed all the same, and the site's state would lack it for ever.
func TestASiteThatAbortsAReplayedStepMustCatchUpAgain(t *testing.T) {
	t.Parallel()
	t.Run("and ignores the outcome", func(t *testing.T) { abortAReplay(t, true) })
	t.Run("and never asks for it", func(t *testing.T) { abortAReplay(t, false) })
}

func abortAReplay(t *testing.T, commit bool) {
	members := joinAll(t, shared.endpoints, elasticConfig(t, 2, 2))
	late := join(shared.endpoints[2], elasticConfig(t, 3, 2))
	defer late.Close()
	barrier := func(m member) *braid.Step {
		s := must(m.Begin(t.Context()))
		s.Barrier(t.Context(), m.group)
		return s
	}
	var caughtUp atomic.Bool
	go func() {
		_, err := late.CatchUp(t.Context())
		caughtUp.Store(err == nil)
	}()
	for last := false; !last; {
		last = caughtUp.Load() // so that one more step commits after the state
		each(2, func(site int) {
			if err := barrier(members[site]).Commit(t.Context()); err != nil {
				t.Error(err)
			}
			members[site].group.ShareStateAfter(members[site].Commits(), []byte("state"))
		})
	}
	s := barrier(late)
	if !s.Replayed() {
		t.Fatal("the step is not a replay")
	}
	s.Abort("the caller has failed")
	if commit {
		_ = s.Commit(t.Context())
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if _, err := late.Begin(ctx); !errors.Is(err, braid.ErrExcluded) {
		t.Errorf("it began the next step, with %v", err)
	}
}

// Running a step again among new members rewrites it, which the race detector once saw Number read.
func TestAStepKeepsItsNumberWhenItIsRunAgain(t *testing.T) {
	t.Parallel()
	members := joinAll(t, shared.endpoints, elasticConfig(t, 3, 2))
	s := must(members[0].Begin(t.Context()))
	s.Barrier(t.Context(), members[0].group)
	var closed atomic.Bool
	go func() { closed.Store(members[2].Close() == nil) }()
	for !closed.Load() {
		if s.Number() != 0 {
			t.Fatal("the number has changed")
		}
	}
}

func TestASiteThatReturnsWithOtherRanksFailsToJoin(t *testing.T) {
	t.Parallel()
	cfg := elasticConfig(t, 3, 2)
	cfg.Groups = 8
	members := joinAll(t, shared.endpoints, cfg)
	members[2].Close()
	cfg.Groups = 4
	if _, err := shared.endpoints[2].Join(t.Context(), cfg); err == nil || !strings.Contains(err.Error(), "this site has 4 ranks") {
		t.Errorf("it joined, with %v", err)
	}
	each(2, func(site int) { trainUntil(t, members[site], site, siteNames[:2]...) })
}
