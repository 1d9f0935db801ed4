package braid

import (
	"fmt"
	"log/slog"
	"maps"
	"path/filepath"
	"testing"
	"time"

	"github.com/braid-net/braid/internal/host/commit"
	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/sys/steplog"
)

func (j *Job) counted() (steps map[ending]uint64) {
	j.endpoint.driver.Do(func(time.Time) { steps = maps.Clone(j.record.tally.steps) })
	return steps
}

func (j *Job) lastRecord() (s *stepRecord) {
	j.endpoint.driver.Do(func(time.Time) { s = j.record.recent[len(j.record.recent)-1] })
	return s
}

func (j *Job) statuses() []mesh.JobStatus {
	var w mesh.Work
	j.endpoint.driver.Do(func(now time.Time) { j.endpoint.addStatusesLocked(now, &w) })
	return w.Statuses
}

func TestEachStepIsCountedOnceWhetherOrNotItsCallerAsks(t *testing.T) {
	t.Parallel()
	onStage(t, 2, 1, func(s *stage) {
		jobs, _ := s.joinAll(JobConfig{}, s.boot(0, 0), s.boot(1, 0))
		s.stepTogether(jobs, func(_ int, step *Step) { step.Commit(s.Context()); step.Resolve(s.Context()) })
		s.stepTogether(jobs, func(_ int, step *Step) { step.SetPurpose("a roll call") })
		s.stepTogether(jobs, func(_ int, step *Step) { step.AbortAs(Paused, "a restart") })
		together(2, func(i int) {
			step, _ := jobs[i].Begin(s.Context())
			step.Abort("and never asks")
		})
		step, _ := jobs[0].Begin(s.Context())
		s.enter(jobs[1])
		time.Sleep(time.Second)
		s.split(0)
		for range 2 {
			if err := step.Commit(s.within(time.Second)); !isDoubt(err) {
				s.Fatal(err)
			}
		}
		jobs[0].Close()
		step.Resolve(s.Context())
		want := map[ending]uint64{{outcome: outcomeCommitted}: 1, {outcome: outcomeInternal}: 2, {outcomeAborted, commit.Requested}: 1, {outcome: outcomeUnknown}: 1}
		if got := jobs[0].counted(); !maps.Equal(got, want) || jobs[0].record.tally.doubts != 1 {
			s.Errorf("counted %v, and %d doubts", got, jobs[0].record.tally.doubts)
		}
	})
}

func TestALateSiteIsChargedWithItsLatenessAtEveryHost(t *testing.T) {
	t.Parallel()
	for _, cfg := range []JobConfig{{}, {Schedule: Ring}, {Schedule: Trees, MinSites: 2}} {
		onStage(t, 4, 2, func(s *stage) {
			var actors []*actor
			for i := range 8 {
				actors = append(actors, s.boot(mesh.Site(i/2), i%2))
			}
			jobs, groups := s.joinAll(cfg, actors...)
			for turn := range 12 {
				// Of a site that has begun the step, the others hear only after 1.5 s that it lacks an operation. The first site knows at once.
				late, beginsInTime, onlyFirstKnows := mesh.Site(turn%4), turn >= 4, turn >= 8
				lateness := []time.Duration{1200, 2500, 400}[turn/4] * time.Millisecond
				if beginsInTime && cfg.MinSites > 0 { // an elastic step opens only with its first operation
					break
				}
				together(len(jobs), func(i int) {
					pause := func(when bool) {
						if when && mesh.Site(i/2) == late {
							time.Sleep(lateness)
						}
					}
					pause(!beginsInTime)
					step, _ := jobs[i].Begin(s.Context())
					pause(beginsInTime)
					step.AllReduce(s.Context(), groups[i], make([]byte, 200_000), make([]byte, 200_000), U8, Sum)
					if err := step.Commit(s.Context()); err != nil {
						s.Error(err)
					}
				})
				for i, job := range jobs {
					got, want := job.lastRecord(), mesh.Awaited{Site: late, For: mesh.NeedStart}
					if mesh.Site(i/2) == late && got.sync > lateness/2 {
						s.Errorf("%v, turn %d: the late host %d took %v", cfg.Schedule, turn, i, got.sync)
					} else if mesh.Site(i/2) != late && (i < 2 || !onlyFirstKnows) && (got.last != want || got.sync < lateness || got.waitedFor(want) < lateness*9/10) {
						s.Errorf("%v, turn %d: host %d took %v, blames %v, and waited %v", cfg.Schedule, turn, i, got.sync, got.last, got.waits)
					}
				}
			}
		})
	}
}

func (s *stepRecord) waitedFor(a mesh.Awaited) time.Duration {
	for _, w := range s.waits {
		if w.Awaited == a {
			return w.took
		}
	}
	return 0
}

func TestTheCallersOwnTimeIsNotSyncTime(t *testing.T) {
	t.Parallel()
	onStage(t, 2, 1, func(s *stage) {
		jobs, groups := s.joinAll(JobConfig{}, s.boot(0, 0), s.boot(1, 0))
		s.stepTogether(jobs, func(i int, step *Step) {
			for range 2 {
				time.Sleep(5 * time.Second)
				step.AllReduce(s.Context(), groups[i], make([]byte, 100), make([]byte, 100), U8, Sum).Wait(s.Context())
			}
			time.Sleep(5 * time.Second)
			step.Seal()
			time.Sleep(5 * time.Second)
		})
		a, b := jobs[0].lastRecord(), jobs[1].lastRecord()
		if took := a.ended.Sub(a.began); a.sync <= 0 || a.sync > time.Second || took.Round(5*time.Second) != 15*time.Second {
			s.Errorf("it took %v, of which %v to sync", took, a.sync)
		}
		if a.operations != 2 || a.input != 200 || a.sent == 0 || a.sent != b.received {
			s.Errorf("the hosts have %+v and %+v", a, b)
		}
	})
}

func TestCountersStayBoundedAsJobsComeAndGo(t *testing.T) {
	t.Parallel()
	onStage(t, 1, 1, func(s *stage) {
		host := s.boot(0, 0)
		run := func(name string) *Job {
			jobs, _ := s.joinAll(JobConfig{Name: name}, host)
			s.stepTogether(jobs, func(int, *Step) {})
			return jobs[0]
		}
		run("stays").Close()
		stays := run("stays")
		for i := range 3 * keptTallies {
			run(fmt.Sprint(i)).Close()
		}
		ts := &host.tallies
		if len(ts.byTitle) != 1+keptTallies || ts.byTitle["stays"] != stays.record.tally || ts.steps[outcomeCommitted] != 2+3*keptTallies {
			s.Errorf("there are counters for %d jobs, and the host's are %v", len(ts.byTitle), ts.steps)
		}
		if got := stays.counted()[ending{outcome: outcomeCommitted}]; got != 2 {
			s.Errorf("a name that was joined again has %d commits", got)
		}
	})
}

func TestAHostReportsAJobUnlessABetterPlacedOneDoes(t *testing.T) {
	t.Parallel()
	onStage(t, 2, 1, func(s *stage) {
		jobs, _ := s.joinAll(JobConfig{Name: "run"}, s.boot(0, 0), s.boot(1, 0))
		show := func(from, to int) {
			statuses, e := jobs[from].statuses(), jobs[to].endpoint
			e.driver.Do(func(now time.Time) {
				row := &e.core.Access.Table[from]
				row.Work.Statuses, row.Age, e.core.Access.TableAt = statuses, 0, now
			})
		}
		show(1, 0)
		show(0, 1)
		if first, second := jobs[0].statuses(), jobs[1].statuses(); len(first) != 1 || len(second) != 0 {
			s.Fatalf("they report %+v and %+v", first, second)
		}
		time.Sleep(mesh.RowLife)
		if len(jobs[1].statuses()) != 1 {
			s.Error("the second does not take over from a site that is no longer heard")
		}
		step, _ := jobs[1].Begin(s.Context())
		step.Seal()
		time.Sleep(5 * time.Second)
		show(0, 1)
		if got := jobs[1].statuses(); len(got) != 1 || got[0].Wait.Site != 0 || got[0].Wait.Seconds != 5 {
			s.Errorf("it waits for the first, which is computing, and reports %+v", got)
		}
	})
}

// BenchmarkRecord is what each step's caller pays. The log's own goroutine shares the processors.
func BenchmarkRecord(b *testing.B) {
	for _, logs := range []bool{false, true} {
		b.Run(fmt.Sprint("log=", logs), func(b *testing.B) {
			s := &stage{hosts: []int{1, 1, 1, 1, 1, 1}}
			s.setRelays(1)
			host := s.boot(0, 0)
			defer host.kill()
			job, err := host.Join(b.Context(), JobConfig{Name: "run", Hosts: map[string][]int{"a": {0}}})
			if err == nil && logs {
				host.stepLog, err = steplog.Open(filepath.Join(b.TempDir(), "steps.jsonl"), 1<<20, slog.Default())
			}
			if err != nil {
				b.Fatal(err)
			}
			defer host.closeStepLog()
			step, _ := job.Begin(b.Context())
			step.Commit(b.Context())
			now := host.driver.Lock()
			defer host.driver.Unlock()
			for b.Loop() {
				job.record.step = step
				job.recordStepLocked(now)
			}
		})
	}
}
