package braid_test

import (
	"fmt"
	"log/slog"
	"maps"
	"path/filepath"
	"testing"
	"time"

	"github.com/braid-net/braid"
	"github.com/braid-net/braid/internal/host/commit"
	"github.com/braid-net/braid/internal/host/inside"
	"github.com/braid-net/braid/internal/lab/stage"
	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/sys/steplog"
)

func TestEachStepIsCountedOnceWhetherOrNotItsCallerAsks(t *testing.T) {
	t.Parallel()
	stage.OnStage(t, 2, 1, func(s *stage.Stage) {
		jobs, _ := s.JoinAll(braid.JobConfig{}, s.Boot(0, 0), s.Boot(1, 0))
		s.StepTogether(jobs, func(_ int, step *braid.Step) { step.Commit(s.Context()); step.Resolve(s.Context()) })
		s.StepTogether(jobs, func(_ int, step *braid.Step) { step.SetPurpose("a roll call") })
		s.StepTogether(jobs, func(_ int, step *braid.Step) { step.AbortAs(braid.Paused, "a restart") })
		stage.Together(2, func(i int) {
			step, _ := jobs[i].Begin(s.Context())
			step.Abort("and never asks")
		})
		step, _ := jobs[0].Begin(s.Context())
		s.Enter(jobs[1])
		time.Sleep(time.Second)
		s.Split(0)
		for range 2 {
			if err := step.Commit(s.Within(time.Second)); !stage.IsDoubt(err) {
				s.Fatal(err)
			}
		}
		jobs[0].Close()
		step.Resolve(s.Context())
		want := map[braid.Ending]uint64{{Outcome: braid.OutcomeCommitted}: 1, {Outcome: braid.OutcomeInternal}: 2, {Outcome: braid.OutcomeAborted, Cause: commit.Requested}: 1, {Outcome: braid.OutcomeUnknown}: 1}
		if got := jobs[0].Counted(); !maps.Equal(got, want) || jobs[0].Doubts() != 1 {
			s.Errorf("counted %v, and %d doubts", got, jobs[0].Doubts())
		}
	})
}

func TestALateSiteIsChargedWithItsLatenessAtEveryHost(t *testing.T) {
	t.Parallel()
	for _, cfg := range []braid.JobConfig{{}, {Schedule: braid.Ring}, {Schedule: braid.Trees, MinSites: 2}} {
		stage.OnStage(t, 4, 2, func(s *stage.Stage) {
			var actors []*stage.Actor
			for i := range 8 {
				actors = append(actors, s.Boot(mesh.Site(i/2), i%2))
			}
			jobs, groups := s.JoinAll(cfg, actors...)
			for turn := range 12 {
				// Of a site that has begun the step, the others hear only after 1.5 s that it lacks an operation. The first site knows at once.
				late, beginsInTime, onlyFirstKnows := mesh.Site(turn%4), turn >= 4, turn >= 8
				lateness := []time.Duration{1200, 2500, 400}[turn/4] * time.Millisecond
				if beginsInTime && cfg.MinSites > 0 { // an elastic step opens only with its first operation
					break
				}
				stage.Together(len(jobs), func(i int) {
					pause := func(when bool) {
						if when && mesh.Site(i/2) == late {
							time.Sleep(lateness)
						}
					}
					pause(!beginsInTime)
					step, _ := jobs[i].Begin(s.Context())
					pause(beginsInTime)
					step.AllReduce(s.Context(), groups[i], make([]byte, 200_000), make([]byte, 200_000), braid.U8, braid.Sum)
					if err := step.Commit(s.Context()); err != nil {
						s.Error(err)
					}
				})
				for i, job := range jobs {
					got, want := job.LastRecord(), mesh.Awaited{Site: late, For: mesh.NeedStart}
					if mesh.Site(i/2) == late && got.Sync > lateness/2 {
						s.Errorf("%v, turn %d: the late host %d took %v", cfg.Schedule, turn, i, got.Sync)
					} else if mesh.Site(i/2) != late && (i < 2 || !onlyFirstKnows) && (got.Last != want || got.Sync < lateness || got.Waits[want] < lateness*9/10) {
						s.Errorf("%v, turn %d: host %d took %v, blames %v, and waited %v", cfg.Schedule, turn, i, got.Sync, got.Last, got.Waits)
					}
				}
			}
		})
	}
}

func TestTheCallersOwnTimeIsNotSyncTime(t *testing.T) {
	t.Parallel()
	stage.OnStage(t, 2, 1, func(s *stage.Stage) {
		jobs, groups := s.JoinAll(braid.JobConfig{}, s.Boot(0, 0), s.Boot(1, 0))
		s.StepTogether(jobs, func(i int, step *braid.Step) {
			for range 2 {
				time.Sleep(5 * time.Second)
				step.AllReduce(s.Context(), groups[i], make([]byte, 100), make([]byte, 100), braid.U8, braid.Sum).Wait(s.Context())
			}
			time.Sleep(5 * time.Second)
			step.Seal()
			time.Sleep(5 * time.Second)
		})
		a, b := jobs[0].LastRecord(), jobs[1].LastRecord()
		if took := a.Ended.Sub(a.Began); a.Sync <= 0 || a.Sync > time.Second || took.Round(5*time.Second) != 15*time.Second {
			s.Errorf("it took %v, of which %v to sync", took, a.Sync)
		}
		if a.Operations != 2 || a.Input != 200 || a.Sent == 0 || a.Sent != b.Received {
			s.Errorf("the hosts have %+v and %+v", a, b)
		}
	})
}

func TestCountersStayBoundedAsJobsComeAndGo(t *testing.T) {
	t.Parallel()
	stage.OnStage(t, 1, 1, func(s *stage.Stage) {
		host := s.Boot(0, 0)
		run := func(name string) *braid.Job {
			jobs, _ := s.JoinAll(braid.JobConfig{Name: name}, host)
			s.StepTogether(jobs, func(int, *braid.Step) {})
			return jobs[0]
		}
		run("stays").Close()
		stays := run("stays")
		for i := range 3 * braid.KeptTallies {
			run(fmt.Sprint(i)).Close()
		}
		byTitle, steps := host.Tallies()
		if len(byTitle) != 1+braid.KeptTallies || byTitle["stays"] != stays.Tally() || steps[braid.OutcomeCommitted] != 2+3*braid.KeptTallies {
			s.Errorf("there are counters for %d jobs, and the host's are %v", len(byTitle), steps)
		}
		if got := stays.Counted()[braid.Ending{Outcome: braid.OutcomeCommitted}]; got != 2 {
			s.Errorf("a name that was joined again has %d commits", got)
		}
	})
}

func TestAHostReportsAJobUnlessABetterPlacedOneDoes(t *testing.T) {
	t.Parallel()
	stage.OnStage(t, 2, 1, func(s *stage.Stage) {
		jobs, _ := s.JoinAll(braid.JobConfig{Name: "run"}, s.Boot(0, 0), s.Boot(1, 0))
		show := func(from, to int) {
			statuses, e := jobs[from].Statuses(), inside.PartsOf(jobs[to])
			e.Driver.Do(func(now time.Time) {
				row := &e.Core.Access.Table[from]
				row.Work.Statuses, row.Age, e.Core.Access.TableAt = statuses, 0, now
			})
		}
		show(1, 0)
		show(0, 1)
		if first, second := jobs[0].Statuses(), jobs[1].Statuses(); len(first) != 1 || len(second) != 0 {
			s.Fatalf("they report %+v and %+v", first, second)
		}
		time.Sleep(mesh.RowLife)
		if len(jobs[1].Statuses()) != 1 {
			s.Error("the second does not take over from a site that is no longer heard")
		}
		step, _ := jobs[1].Begin(s.Context())
		step.Seal()
		time.Sleep(5 * time.Second)
		show(0, 1)
		if got := jobs[1].Statuses(); len(got) != 1 || got[0].Wait.Site != 0 || got[0].Wait.Seconds != 5 {
			s.Errorf("it waits for the first, which is computing, and reports %+v", got)
		}
	})
}

// BenchmarkRecord is what each step's caller pays. The log's own goroutine shares the processors.
func BenchmarkRecord(b *testing.B) {
	for _, logs := range []bool{false, true} {
		b.Run(fmt.Sprint("log=", logs), func(b *testing.B) {
			s := stage.New(1, 1, 1, 1, 1, 1)
			host := s.Boot(0, 0)
			defer host.Kill()
			job, err := host.Join(b.Context(), braid.JobConfig{Name: "run", Hosts: map[string][]int{"a": {0}}})
			if err == nil && logs {
				var log *steplog.Log
				log, err = steplog.Open(filepath.Join(b.TempDir(), "steps.jsonl"), 1<<20, slog.Default())
				host.SetStepLog(log)
			}
			if err != nil {
				b.Fatal(err)
			}
			defer host.CloseStepLog()
			step, _ := job.Begin(b.Context())
			step.Commit(b.Context())
			now := host.Driver.Lock()
			defer host.Driver.Unlock()
			for b.Loop() {
				job.RecordLocked(now, step)
			}
		})
	}
}
