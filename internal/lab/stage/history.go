package stage

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/braid-net/braid"
	"github.com/braid-net/braid/internal/host/inside"
	"github.com/braid-net/braid/internal/proto/panel"
)

// OnStage plays a test with relays that keep their disks. If it restarts any, it is played again: with every one of those empty
// at each restart, and then with each by itself empty, or put back to when the job first committed. Every commit is judged.
func OnStage(t *testing.T, sites, hostsPerSite int, play func(*Stage)) {
	t.Helper()
	restarted := Perform(t, sites, hostsPerSite, play).restarted
	if testing.Short() {
		return
	}
	again := func(name string, old bool, bad ...panel.Address) {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			Perform(t, sites, hostsPerSite, func(s *Stage) {
				s.bad, s.old = bad, old
				play(s)
			})
		})
	}
	if len(restarted) > 1 {
		again("all empty", false, restarted...)
	}
	for _, r := range restarted {
		again(fmt.Sprintf("%c%d empty", 'a'+r.Site, r.Relay), false, r)
		again(fmt.Sprintf("%c%d old", 'a'+r.Site, r.Relay), true, r)
	}
}

// annals is all that has committed on a stage, by run.
type annals struct {
	runs map[uint64]*run
	// overlapping says that two runs may commit side by side: they are of different jobs, or the test goes beyond the promises' assumptions.
	overlapping bool
}

type run struct {
	founded time.Time
	sums    map[uint64]int64 // by commit
	latest  time.Time        // when any host last began a step that committed
}

// noteRun returns that of a job which has just been joined.
func (s *Stage) noteRun(job *braid.Job) *run {
	var id uint64
	inside.PartsOf(job).Driver.Do(func(time.Time) { id = inside.JobCore(job).Ledger().Founding() })
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.runs[id] == nil {
		s.runs[id] = &run{founded: time.Now(), sums: map[uint64]int64{}}
	}
	return s.runs[id]
}

// judgeCommit fails if a run has two histories, or two runs have each committed a step that began after the other was founded.
func (s *Stage) judgeCommit(r *run, began time.Time, step, commit uint64, sum int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.runs) == 1 && len(r.sums) == 0 {
		for _, relay := range slices.Concat(s.relays...) {
			relay.backup = relay.disk
		}
	}
	if first, seen := r.sums[commit]; seen && first != sum {
		s.Errorf("there are two histories: commit %d has the sums %d and %d", commit, first, sum)
	}
	r.sums[commit] = sum
	if began.After(r.latest) {
		r.latest = began
	}
	for _, other := range s.runs {
		if other != r && r.latest.After(other.founded) && other.latest.After(r.founded) && !s.overlapping {
			s.Errorf("there are two runs: step %d has committed after its successor", step)
			s.overlapping = true
		}
	}
}
