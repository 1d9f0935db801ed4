package stage

import (
	"testing"
	"time"

	"github.com/braid-net/braid"
	"github.com/braid-net/braid/internal/proto/mesh"
)

// Its first host goes on hearing it, and so gets a verdict that it has yet to hear.
func TestAHostThatRetiresHasAsManyCommitsAsItsNeighbour(t *testing.T) {
	t.Parallel()
	for _, verdict := range []string{"a commit", "a state"} {
		OnStage(t, 2, 2, func(s *Stage) {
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
			s.Drop(func(from, to mesh.Host) bool { return from == first.Core.Self() && to == second.Core.Self() })
			time.Sleep(1200 * time.Millisecond)
			time.AfterFunc(200*time.Millisecond, func() { s.Split() })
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
		OnStage(t, 2, 2, func(s *Stage) {
			hosts := []*Actor{s.Boot(0, 0), s.Boot(0, 1), s.Boot(1, 0), s.Boot(1, 1)}
			Together(len(hosts), func(i int) {
				ctx, cfg := s.Context(), braid.JobConfig{Name: "run"}
				if i == 2 {
					ctx = s.Within(patience)
				}
				job, err := hosts[i].Join(ctx, cfg)
				if err != nil {
					job, err = hosts[i].Join(s.Context(), cfg)
				}
				var step *braid.Step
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
		OnStage(t, 3, 2, func(s *Stage) {
			hosts := []*Actor{s.Boot(0, 0), s.Boot(0, 1), s.Boot(1, 0), s.Boot(1, 1), s.Boot(2, 0), s.Boot(2, 1)}
			jobs, _ := s.JoinAll(braid.JobConfig{Name: "run", MinSites: minSites, Patience: time.Hour}, hosts...)
			var steps []*braid.Step
			for _, job := range jobs {
				steps = append(steps, s.Enter(job))
			}
			steps[4].Seal()
			steps[5].Seal()
			time.Sleep(time.Second)
			s.Split(2)
			Together(4, func(i int) { _ = steps[i].Commit(s.Context()) })
			hosts[0].Kill()
			hosts[2].Kill()
			jobs[1].Close()
			var wills []mesh.Will
			hosts[1].Driver.Do(func(now time.Time) {
				hosts[1].Core.Access.Table[2].Age = mesh.NeverHeard
				wills = hosts[1].Core.Collectives.Wills(now)
			})
			hosts[4].Driver.Do(func(time.Time) { hosts[4].Core.Access.Table[0].Wills = wills })
			if err := steps[4].Resolve(s.Within(time.Minute)); err != nil {
				t.Errorf("min sites %d: %v", minSites, err)
			}
		})
	}
}
