package stage

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/braid-net/braid"
	"github.com/braid-net/braid/internal/proto/mesh"
)

// inEveryShapeOfJob plays with fixed and elastic jobs, of one site and of several.
func inEveryShapeOfJob(t *testing.T, play func(s *Stage, jobs []*braid.Job)) {
	for _, shape := range []struct{ sites, hosts, minSites int }{{1, 3, 0}, {2, 1, 0}, {3, 3, 0}, {1, 3, 1}, {2, 1, 2}, {3, 3, 2}} {
		t.Run(fmt.Sprintf("%+v", shape), func(t *testing.T) {
			OnStage(t, shape.sites, shape.hosts, func(s *Stage) {
				var actors []*Actor
				for i := range shape.sites * shape.hosts {
					actors = append(actors, s.Boot(mesh.Site(i/shape.hosts), i%shape.hosts))
				}
				jobs, _ := s.JoinAll(braid.JobConfig{MinSites: shape.minSites}, actors...)
				play(s, jobs)
			})
		})
	}
}

func TestAnyTwoLabelsThatDifferStopTheCommit(t *testing.T) {
	t.Parallel()
	long := strings.Repeat("€", 100)
	inEveryShapeOfJob(t, func(s *Stage, jobs []*braid.Job) {
		for odd := range jobs {
			for _, pair := range [][2]string{{"iteration 7", "iteration 8"}, {"iteration 7", ""}, {long + "a", long + "b"}} {
				got := s.StepTogether(jobs, func(i int, step *braid.Step) {
					step.Label(pair[0])
					if i == odd {
						step.Label(pair[1])
					}
				})
				shown := strings.Split(got.Detail, `"`)
				if got.Cause != braid.Mislabelled || len(shown) != 5 || shown[1] == shown[3] {
					s.Fatalf("host %d had %q among %q: %+v", odd, pair[1], pair[0], got)
				}
				if !strings.HasPrefix(pair[0], long) && !(slices.Contains(pair[:], shown[1]) && slices.Contains(pair[:], shown[3])) {
					s.Errorf("the reason for %q is %q", pair, got.Reason)
				}
				if site := jobs[odd].Sites()[jobs[odd].Rank()]; len(jobs) > 2 && got.Site != site {
					s.Errorf("%s was blamed for a label of %s", got.Site, site)
				}
			}
		}
		if got := s.StepTogether(jobs, func(_ int, step *braid.Step) { step.Label(long) }); got.Cause != 0 {
			s.Errorf("equal labels gave %v", &got)
		}
	})
}

func TestAPurposeIsNeverTakenForALabel(t *testing.T) {
	t.Parallel()
	inEveryShapeOfJob(t, func(s *Stage, jobs []*braid.Job) {
		got := s.StepTogether(jobs, func(i int, step *braid.Step) {
			if i == 1 {
				step.SetPurpose("the same")
			} else {
				step.Label("the same")
			}
		})
		if got.Cause != braid.Mismatch {
			s.Errorf("got %+v", got)
		}
	})
}

func TestLabelsOutlastAChangeOfMembers(t *testing.T) {
	t.Parallel()
	OnStage(t, 3, 1, func(s *Stage) {
		jobs, _ := s.JoinAll(elasticAt("abc", 2), s.Boot(0, 0), s.Boot(1, 0), s.Boot(2, 0))
		time.AfterFunc(time.Second, jobs[2].Withdraw)
		if got := s.StepTogether(jobs[:2], func(i int, step *braid.Step) { step.Label(fmt.Sprint(i)) }); got.Cause != braid.Mislabelled {
			s.Errorf("got %+v", got)
		}
	})
}

func TestAReplayNeedsTheMembersLabel(t *testing.T) {
	t.Parallel()
	for label, want := range map[string]error{"theirs": nil, "another": braid.ErrExcluded} {
		OnStage(t, 3, 1, func(s *Stage) {
			jobs, groups := s.JoinAll(elasticAt("abc", 2), s.Boot(0, 0), s.Boot(1, 0), s.Boot(2, 0))
			caughtUp := make(chan error, 1)
			go func() {
				_, err := jobs[2].CatchUp(s.Within(time.Minute))
				caughtUp <- err
			}()
			for len(caughtUp) == 0 {
				for i, g := range groups[:2] {
					if g.StateWanted() {
						g.ShareStateAfter(jobs[i].Commits(), []byte("state"))
					}
				}
				s.StepTogether(jobs[:2], func(_ int, step *braid.Step) { step.Label("theirs") })
			}
			step, err := jobs[2].Begin(s.Context())
			if err != nil || !step.Replayed() {
				s.Fatalf("there is no step to replay: %v, %v", <-caughtUp, err)
			}
			step.Label(label)
			if err := step.Commit(s.Context()); !errors.Is(err, want) {
				s.Errorf("a replay labelled %q gave %v", label, err)
			}
		})
	}
}

func TestACallersCauseReachesEveryHost(t *testing.T) {
	t.Parallel()
	inEveryShapeOfJob(t, func(s *Stage, jobs []*braid.Job) {
		for _, cause := range []braid.Cause{braid.Left, braid.Paused, braid.Ended, braid.Announced, braid.Requested, braid.Mislabelled, braid.Restarted} {
			got := s.StepTogether(jobs, func(i int, step *braid.Step) {
				if i == len(jobs)-1 {
					step.AbortAs(cause, "paused: 12")
				}
			})
			if (cause == braid.Restarted && got.Cause != braid.Requested) || (cause != braid.Restarted && (got.Cause != cause || got.Detail != "paused: 12")) {
				s.Errorf("an abort as %v gave %+v", cause, got)
			}
		}
	})
}
