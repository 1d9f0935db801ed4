package stage

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/braid-net/braid"
	"github.com/braid-net/braid/internal/proto/mesh"
)

// A founder is how one host's caller shares its state.
type founder struct {
	state  string
	skips  bool          // the check
	period uint64        // it asks after every so many commits, or never
	lag    uint64        // commits that go by while it writes its first state
	late   time.Duration // for the first step
}

// train returns the error that ends the job, or nil after so many commits.
func (f founder) train(s *Stage, job *braid.Job, g *braid.Group, commits uint64) error {
	if f.skips {
		job.SkipFounderCheck()
	}
	time.Sleep(f.late)
	var date uint64
	for job.Commits() < commits {
		err := g.AllReduce(s.Within(time.Minute), make([]byte, 8), make([]byte, 8), braid.I64, braid.Sum)
		if _, aborted := errors.AsType[*braid.AbortedError](err); err != nil && !aborted {
			job.Close()
			return err
		}
		if date == 0 && f.period > 0 && job.Commits()%f.period == 0 && g.StateWanted() {
			date = job.Commits()
		}
		if date > 0 && job.Commits() == date+f.lag {
			g.ShareStateAfter(date, fmt.Append(nil, f.state, date))
			date, f.lag = 0, 0
		}
		time.Sleep(time.Second / 2)
	}
	return nil
}

// found runs three sites. Each host must be refused in these words after at most so many commits, or with no words reach them.
func found(t *testing.T, founders []founder, words string, commits uint64) {
	t.Helper()
	hosts := len(founders) / 3
	Perform(t, 3, hosts, func(s *Stage) {
		var actors []*Actor
		for i := range founders {
			actors = append(actors, s.Boot(mesh.Site(i/hosts), i%hosts))
		}
		jobs, groups := s.JoinAll(braid.JobConfig{MinSites: 1, Grace: time.Second}, actors...)
		Together(len(jobs), func(i int) {
			if words == "" {
				if err := founders[i].train(s, jobs[i], groups[i], commits); err != nil {
					s.Errorf("of %+v, host %d got %v", founders, i, err)
				}
				return
			}
			err := founders[i].train(s, jobs[i], groups[i], commits+1)
			if !errors.Is(err, braid.ErrJobLost) || !errors.Is(jobs[i].Err(), braid.ErrJobLost) || !strings.Contains(err.Error(), words) || strings.Contains(err.Error(), "restart") {
				s.Errorf("of %+v, host %d got %v after %d commits", founders, i, err, jobs[i].Commits())
			}
		})
	})
}

func TestFoundersWithDifferentStatesAreRefused(t *testing.T) {
	t.Parallel()
	x, y := founder{state: "x", period: 1}, founder{state: "y", period: 1}
	found(t, []founder{x, x, x}, "", 40)
	found(t, []founder{x, x, {state: "y", period: 1, skips: true}}, "", 40)
	found(t, []founder{{}, {}, {}}, "", 40) // a job with no state
	found(t, []founder{x, x, y}, "different states", 1)
	found(t, []founder{y, x, x}, "different states", 1)
	found(t, []founder{x, x, x, x, x, y}, "different states", 1)
}

func TestAFounderThatAloneSharesNoStateIsRefused(t *testing.T) {
	t.Parallel()
	x := founder{state: "x", period: 1}
	found(t, []founder{x, x, {}}, "c has shared none", 16)
}

func TestDrawnFoundersAreRefusedJustIfTheirStatesDiffer(t *testing.T) {
	t.Parallel()
	seeds := uint64(24)
	if testing.Short() {
		seeds = 2
	}
	for seed := range seeds {
		r := rand.New(rand.NewPCG(seed, 0))
		founders, period := make([]founder, 3*(1+r.IntN(2))), 1+r.Uint64N(4)
		for i := range founders {
			founders[i] = founder{state: "x", period: []uint64{1, period}[r.IntN(2)], lag: r.Uint64N(4)}
		}
		odd := &founders[r.IntN(len(founders))]
		odd.late = time.Duration(r.IntN(2)) * 3 * time.Second
		found(t, founders, "", 40)
		odd.state = "y"
		found(t, founders, "different states", 40)
	}
}

func TestALateFounderReplaysNoStepOnAnotherState(t *testing.T) {
	t.Parallel()
	for _, states := range []string{"xxx", "xxy"} {
		Perform(t, 3, 2, func(s *Stage) {
			jobs, groups := s.graced()
			Together(len(jobs), func(i int) {
				groups[i].ShareStateAfter(1, []byte{states[i/2*(i%2)]}) // only a second host's differs
				late := i/2 == 2
				if late {
					time.Sleep(10 * time.Second)
				}
				err := groups[i].AllReduce(s.Within(time.Minute), nil, nil, braid.I64, braid.Sum)
				if differs := late && states == "xxy"; errors.Is(err, braid.ErrExcluded) != differs || (err != nil) != differs {
					s.Errorf("with the states %s, host %d got %v", states, i, err)
				}
			})
		})
	}
}

func TestASiteThatWasAwayIsToldOfTheRefusal(t *testing.T) {
	t.Parallel()
	Perform(t, 3, 1, func(s *Stage) {
		away := s.Boot(2, 0)
		jobs, groups := s.JoinAll(braid.JobConfig{MinSites: 1}, s.Boot(0, 0), s.Boot(1, 0), away)
		s.commitOnce(jobs...)
		plug := away.unplug()
		Together(2, func(i int) {
			groups[i].ShareStateAfter(1, []byte{byte(i)})
			if err := (founder{}).train(s, jobs[i], groups[i], 40); !errors.Is(err, braid.ErrJobLost) {
				s.Errorf("founder %d got %v", i, err)
			}
		})
		time.Sleep(5 * time.Second)
		plug()
		_ = groups[2].AllReduce(s.Within(time.Minute), make([]byte, 8), make([]byte, 8), braid.I64, braid.Sum) // it is excluded
		if _, err := jobs[2].CatchUp(s.Within(5 * time.Minute)); !errors.Is(err, braid.ErrJobLost) || !strings.Contains(err.Error(), "different states") {
			s.Errorf("the site that was away got %v", err)
		}
	})
}
