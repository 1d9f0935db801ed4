package braid

import (
	"testing"
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
)

// Its first host goes on hearing it, and so gets a verdict that it has yet to hear.
func TestAHostThatRetiresHasAsManyCommitsAsItsNeighbour(t *testing.T) {
	t.Parallel()
	for _, verdict := range []string{"a commit", "a state"} {
		onStage(t, 2, 2, func(s *stage) {
			cfg := elasticAt("ab", 1)
			cfg.Hosts, cfg.Patience = nil, time.Minute
			all := []*pupil{s.train(0, 0, cfg), s.train(0, 1, cfg), s.train(1, 0, cfg), s.train(1, 1, cfg)}
			s.keepCommitting(all...)
			first, second := all[2], all[3]
			if verdict == "a state" {
				second.joined().Withdraw()
				for !second.joined().Returning() {
					time.Sleep(time.Millisecond)
				}
			}
			s.drop(func(from, to mesh.Host) bool { return from == first.core.Self() && to == second.core.Self() })
			time.Sleep(1200 * time.Millisecond)
			time.AfterFunc(200*time.Millisecond, func() { s.split() })
			if err := second.joined().Retire(s.Context()); err != nil {
				t.Fatal(err)
			}
			time.Sleep(5 * time.Second)
			if len(first.past()) != len(second.past()) {
				t.Errorf("with %s on its way: %v %v", verdict, first, second)
			}
		})
	}
}

func TestAJoinThatIsGivenUpAndMadeAgainAbortsNothing(t *testing.T) {
	t.Parallel()
	for patience := time.Millisecond; patience < 200*time.Millisecond; patience += 10 * time.Millisecond {
		onStage(t, 2, 2, func(s *stage) {
			hosts := []*actor{s.boot(0, 0), s.boot(0, 1), s.boot(1, 0), s.boot(1, 1)}
			together(len(hosts), func(i int) {
				ctx, cfg := s.Context(), JobConfig{Name: "run"}
				if i == 2 {
					ctx = s.within(patience)
				}
				job, err := hosts[i].Join(ctx, cfg)
				if err != nil {
					job, err = hosts[i].Join(s.Context(), cfg)
				}
				var step *Step
				if err == nil {
					step, err = job.Begin(s.Context())
				}
				if err == nil {
					err = step.Commit(s.Context())
				}
				if err != nil {
					t.Errorf("given up after %v: %v", patience, err)
				}
			})
		})
	}
}

func TestAHostWhoseFirstHasCrashedLeavesAWillForASiteThatIsAway(t *testing.T) {
	t.Parallel()
	for _, minSites := range []int{0, 2} {
		onStage(t, 3, 2, func(s *stage) {
			hosts := []*actor{s.boot(0, 0), s.boot(0, 1), s.boot(1, 0), s.boot(1, 1), s.boot(2, 0), s.boot(2, 1)}
			jobs, _ := s.joinAll(JobConfig{Name: "run", MinSites: minSites, Patience: time.Hour}, hosts...)
			var steps []*Step
			for _, job := range jobs {
				steps = append(steps, s.enter(job))
			}
			steps[4].Seal()
			steps[5].Seal()
			time.Sleep(time.Second)
			s.split(2)
			together(4, func(i int) { _ = steps[i].Commit(s.Context()) })
			hosts[0].kill()
			hosts[2].kill()
			jobs[1].Close()
			var wills []mesh.Will
			hosts[1].driver.Do(func(now time.Time) {
				hosts[1].core.Access.Table[2].Age = mesh.NeverHeard
				wills = hosts[1].core.Collectives.Wills(now)
			})
			hosts[4].driver.Do(func(time.Time) { hosts[4].core.Access.Table[0].Wills = wills })
			if err := steps[4].Resolve(s.within(time.Minute)); err != nil {
				t.Errorf("min sites %d: %v", minSites, err)
			}
		})
	}
}
