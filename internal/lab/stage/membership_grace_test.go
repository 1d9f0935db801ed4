package stage

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/braid-net/braid"
	"github.com/braid-net/braid/internal/host/inside"
	"github.com/braid-net/braid/internal/proto/mesh"
)

// graced returns the jobs and groups of three sites of two hosts, after the first commit.
func (s *Stage) graced() ([]*braid.Job, []*braid.Group) {
	var actors []*Actor
	for i := range 6 {
		actors = append(actors, s.Boot(mesh.Site(i/2), i%2))
	}
	jobs, groups := s.JoinAll(braid.JobConfig{MinSites: 2, Grace: time.Second, Weights: map[string]int{"a": 3}}, actors...)
	s.commitOnce(jobs...)
	return jobs, groups
}

func TestALateSiteGetsTheOthersAverageAndIsInTheNextStep(t *testing.T) {
	t.Parallel()
	for _, begun := range []bool{false, true} {
		Perform(t, 3, 2, func(s *Stage) {
			jobs, groups := s.graced()
			Together(6, func(i int) {
				jobs[i].SkipFounderCheck()                 // which would want the state that nobody has shared
				for round, want := range []float32{2, 4} { // (3 + 5) / 4, and (3 + 5 + 12) / 5
					time.Sleep(10 * time.Second)
					late, began := i == 5 && round == 0, time.Now()
					if late && !begun {
						time.Sleep(5 * time.Second)
					}
					step, _ := jobs[i].Begin(s.Context())
					mean := []float32{0}
					braid.AllReduce(s.Context(), step, groups[i], mean, []float32{[]float32{1, 5, 12}[i/2]}, braid.Average)
					if late && begun {
						time.Sleep(5 * time.Second)
					}
					err := step.Commit(s.Context())
					if members := step.Members(); err != nil || mean[0] != want || len(members) != 2+round || step.Replayed() != (i >= 4 && round == 0) {
						s.Errorf("in round %d, host %d has %v among %v: %v", round, i, mean, members, err)
					}
					if took := time.Since(began); round == 0 && i < 4 && took > 1500*time.Millisecond {
						s.Errorf("host %d has waited %v", i, took)
					}
					if jobs[i].Behind() || groups[i].StateWanted() {
						s.Errorf("at host %d a state is wanted", i)
					}
				}
			})
		})
	}
}

func TestAStepThatAbortsWithoutALateSiteAbortsThereToo(t *testing.T) {
	t.Parallel()
	Perform(t, 3, 2, func(s *Stage) {
		jobs, groups := s.graced()
		Together(6, func(i int) {
			if i >= 4 {
				time.Sleep(5 * time.Second)
			}
			for round := range 2 {
				step, _ := jobs[i].Begin(s.Context())
				word := []byte{0}
				step.Broadcast(s.Context(), groups[i], word, []byte{7}, 2*(1-round)) // at first from the late site
				err := step.Commit(s.Context())
				abort, aborted := errors.AsType[*braid.AbortedError](err)
				if aborted && abort.Cause != braid.Regrouped {
					s.Errorf("host %d is told %v", i, err)
				}
				if aborted != (round == 0) || step.Number() != uint64(1+round) || (round == 1 && word[0] != 7) {
					s.Errorf("step %d ends at host %d with %v: %v", step.Number(), i, word, err)
				}
			}
		})
	})
}

func TestALateSiteThatLosesAHostsStateIsExcluded(t *testing.T) {
	t.Parallel()
	Perform(t, 3, 2, func(s *Stage) {
		jobs, groups := s.graced()
		Together(6, func(i int) {
			if i == 5 {
				time.Sleep(5 * time.Second)
				jobs[i].Withdraw()
			} else if err := groups[i].AllReduce(s.Context(), nil, nil, braid.I64, braid.Sum); errors.Is(err, braid.ErrExcluded) != (i == 4) {
				s.Errorf("host %d is told %v", i, err)
			}
		})
		if !jobs[4].Behind() || !slices.Equal(jobs[0].Members(), []string{"a", "b"}) {
			s.Error("the site's other host has kept its state")
		}
	})
}

// The step that it was late for never commits, so no state can include that.
func TestALateSiteThatGivesUpItsStepComesBackToMembersThatNeedIt(t *testing.T) {
	t.Parallel()
	Perform(t, 3, 2, func(s *Stage) {
		jobs, groups := s.graced()
		Together(6, func(i int) {
			if i >= 4 {
				time.Sleep(3 * time.Second)
			}
			step, _ := jobs[i].Begin(s.Context())
			if i < 4 {
				_ = step.Barrier(s.Context(), groups[i]).Wait(s.Context())
				time.Sleep(5 * time.Second)
			}
			step.Abort("a bad batch")
			_ = step.Commit(s.Context())
			if i/2 == 1 {
				jobs[i].Close()
				return
			}
			for ctx := s.Within(time.Minute); jobs[i].Commits() < 2; {
				if ctx.Err() != nil {
					s.Errorf("host %d has committed nothing", i)
					return
				}
				if groups[i].StateWanted() {
					groups[i].ShareStateAfter(jobs[i].Commits(), nil)
				}
				if jobs[i].Behind() {
					_, _ = jobs[i].CatchUp(ctx)
				} else {
					_ = groups[i].AllReduce(ctx, nil, nil, braid.I64, braid.Sum)
				}
			}
		})
	})
}

func TestALateSiteWhoseHostIsLongAwayCatchesUpAsANewTeam(t *testing.T) {
	t.Parallel()
	Perform(t, 3, 2, func(s *Stage) {
		jobs, groups := s.graced()
		Together(4, func(i int) { _ = groups[i].AllReduce(s.Context(), nil, nil, braid.I64, braid.Sum) })
		time.Sleep(time.Second)
		team := func() (id uint64) {
			inside.PartsOf(jobs[4]).Driver.Do(func(time.Time) { id = inside.JobCore(jobs[4]).Elastic().Team() })
			return id
		}
		late, plug := team(), s.actors[5].unplug()
		time.Sleep(40 * time.Second)
		plug()
		Together(6, func(i int) {
			for ctx := s.Within(time.Minute); i < 4 && ctx.Err() == nil; time.Sleep(time.Second) {
				_ = groups[i].AllReduce(ctx, nil, nil, braid.I64, braid.Sum)
				if groups[i].StateWanted() {
					groups[i].ShareStateAfter(jobs[i].Commits(), nil)
				}
			}
			if i >= 4 {
				time.Sleep(5 * time.Second)
				if _, err := jobs[i].CatchUp(s.Within(time.Minute)); err != nil || team() == late {
					s.Errorf("host %d has caught up with %v, in team %x after %x", i, err, team(), late)
				}
			}
		})
	})
}

func TestOnlyAnElasticJobHasAGrace(t *testing.T) {
	t.Parallel()
	Perform(t, 1, 1, func(s *Stage) {
		host := s.Boot(0, 0)
		for _, cfg := range []braid.JobConfig{{Grace: time.Second}, {MinSites: 1, Grace: -1}} {
			if _, err := host.Join(s.Context(), cfg); err == nil || !strings.Contains(err.Error(), "grace") {
				s.Errorf("with %+v it joins with %v", cfg, err)
			}
		}
	})
}

func broadcastOnce(ctx context.Context, job *braid.Job, g *braid.Group, dst, src []byte, root int) error {
	step, err := job.Begin(ctx)
	if err != nil {
		return err
	}
	step.Broadcast(ctx, g, dst, src, root)
	return step.Commit(ctx)
}

// The root computes for longer than the others before each try, so it cannot gain on them while they go on aborting.
func TestQuickRetriesOfABroadcastFromALateSiteCommit(t *testing.T) {
	t.Parallel()
	for _, root := range []int{0, 2} {
		Perform(t, 3, 2, func(s *Stage) {
			jobs, groups := s.graced()
			Together(6, func(i int) {
				if i/2 == root {
					time.Sleep(5 * time.Second)
				}
				for ctx, tries := s.Within(time.Minute), 1; ; tries++ {
					if i/2 == root {
						time.Sleep(1500 * time.Millisecond)
					}
					word := []byte{0}
					err := broadcastOnce(ctx, jobs[i], groups[i], word, []byte{byte(i / 2)}, root)
					if err == nil && word[0] == byte(root) && tries == 2 {
						return
					}
					if _, aborted := errors.AsType[*braid.AbortedError](err); !aborted || tries == 2 {
						s.Errorf("at host %d, try %d has ended with %v: %v", i, tries, word, err)
						return
					}
				}
			})
		})
	}
}

func TestARetryDoesNotWaitForARootThatHasDied(t *testing.T) {
	t.Parallel()
	Perform(t, 3, 2, func(s *Stage) {
		jobs, groups := s.graced()
		time.AfterFunc(10*time.Second, func() { s.Split(2) })
		Together(4, func(i int) {
			for _, want := range []time.Duration{time.Second, 10 * time.Second, 1500 * time.Millisecond} {
				began := time.Now()
				abort, aborted := errors.AsType[*braid.AbortedError](broadcastOnce(s.Within(time.Minute), jobs[i], groups[i], nil, nil, 2))
				if took := time.Since(began); !aborted || abort.Cause != braid.Regrouped || abort.Site != "c" || took < want || took > want+time.Second {
					s.Errorf("host %d is told %v after %v", i, abort, took)
				}
			}
			if err := groups[i].AllReduce(s.Context(), nil, nil, braid.I64, braid.Sum); err != nil || len(jobs[i].Members()) != 2 {
				s.Errorf("host %d cannot go on: %v", i, err)
			}
		})
	})
}

func TestLatenessNeverLeavesOneSiteWithTheOnlyState(t *testing.T) {
	t.Parallel()
	Perform(t, 3, 1, func(s *Stage) {
		cfg := elasticAt("abc", 1)
		cfg.Grace = time.Second
		jobs, groups := s.JoinAll(cfg, s.Boot(0, 0), s.Boot(1, 0), s.Boot(2, 0))
		s.commitOnce(jobs...)
		Together(2, func(i int) {
			time.Sleep(time.Duration(i) * 5 * time.Second)
			if err := groups[i].AllReduce(s.Context(), nil, nil, braid.I64, braid.Sum); err != nil || !slices.Equal(jobs[i].Members(), []string{"a", "b"}) {
				s.Errorf("at host %d the step has ended among %v: %v", i, jobs[i].Members(), err)
			}
		})
		s.actors[0].Kill()
		restarted := s.train(0, 0, cfg)
		Together(2, func(i int) {
			for ctx := s.Within(time.Minute); jobs[1+i].Commits() < 4; {
				if err := groups[1+i].AllReduce(ctx, nil, nil, braid.I64, braid.Sum); err != nil {
					s.Errorf("host %d is told %v; %v", 1+i, err, restarted)
					return
				}
			}
		})
	})
}

func TestALateSiteIsToldWhyEachStepThatItMissedAborted(t *testing.T) {
	t.Parallel()
	for _, cutOff := range []bool{false, true} {
		Perform(t, 3, 1, func(s *Stage) {
			_, jobs, groups := s.gracedFirsts()
			ctx, reasons := s.Within(time.Minute), []string{"a bad batch", "another"}
			if cutOff {
				s.Split(2)
			}
			Together(2, func(i int) {
				for _, reason := range reasons {
					step, _ := jobs[i].Begin(ctx)
					_ = step.Barrier(ctx, groups[i]).Wait(ctx)
					step.Abort(reason)
					_ = step.Commit(ctx)
				}
				s.takeSteps(ctx, groups[i], 1)
			})
			s.Split()
			time.Sleep(5 * time.Second)
			for _, reason := range reasons {
				if abort, ok := errors.AsType[*braid.AbortedError](groups[2].AllReduce(ctx, nil, nil, braid.I64, braid.Sum)); !ok || !strings.HasSuffix(abort.Reason, reason) {
					s.Errorf("cut off: %v; it is told %v in place of %q", cutOff, abort, reason)
				}
			}
			s.takeSteps(ctx, groups[2], 1)
		})
	}
}

func TestALateSiteIsToldWhyAStepAbortedThoughItsQuestionIsHeldUp(t *testing.T) {
	t.Parallel()
	Perform(t, 3, 1, func(s *Stage) {
		_, jobs, groups := s.gracedFirsts()
		ctx := s.Within(time.Minute)
		s.Split(2)
		Together(2, func(i int) {
			step, _ := jobs[i].Begin(ctx)
			_ = step.Barrier(ctx, groups[i]).Wait(ctx)
			step.Abort("a bad batch")
			_ = step.Commit(ctx)
			s.takeSteps(ctx, groups[i], 1)
		})
		s.Split()
		time.Sleep(5 * time.Second)
		s.Split(2)
		time.AfterFunc(4*time.Second, func() { s.Split() })
		if abort, ok := errors.AsType[*braid.AbortedError](groups[2].AllReduce(ctx, nil, nil, braid.I64, braid.Sum)); !ok || !strings.HasSuffix(abort.Reason, "a bad batch") {
			s.Errorf("it is told %v", abort)
		}
		s.takeSteps(ctx, groups[2], 1)
	})
}
