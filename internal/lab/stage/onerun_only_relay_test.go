package stage

import (
	"errors"
	"testing"
	"time"

	"github.com/braid-net/braid"
	"github.com/braid-net/braid/internal/proto/panel"
)

// In these the cluster has one relay, so no other can vouch for it.

// reboot restarts the first relay on a machine that has lost its memory.
func (s *Stage) reboot() {
	start := s.stopRelays(0, 0)
	s.eachRelay(0, []int{0}, func(r *stagedRelay) { r.anchor = panel.MemoryAnchor{} })
	start()
}

func TestAJobOutlivesRestartsOfTheOnlyRelay(t *testing.T) {
	t.Parallel()
	eachKind(t, 1, func(s *Stage, minSites int) {
		p := s.trainAll(elasticAt("a", minSites))[0]
		for _, away := range []time.Duration{0, time.Second, 10 * time.Minute} {
			start := s.stopRelays(0)
			time.Sleep(away)
			start()
			s.keepCommitting(p)
		}
		plug := p.unplug()
		for range 3 {
			s.stopRelays(0)()
			time.Sleep(time.Second)
		}
		plug()
		s.keepCommitting(p)
	})
}

func TestAJobOutlivesTheOnlyRelayThoughItsDiskIsSlowToOpen(t *testing.T) {
	t.Parallel()
	eachKind(t, 1, func(s *Stage, minSites int) {
		p := s.trainAll(elasticAt("a", minSites))[0]
		mend := s.hangDisk(0, 0)
		time.Sleep(time.Minute)
		mend()
		s.keepCommitting(p)
	})
}

// It could show that it has kept its disk, but that rests on more than a sibling's word does.
func TestARestartedRelayThatHasASiblingDoesNotSpeakForItself(t *testing.T) {
	t.Parallel()
	eachKind(t, 1, func(s *Stage, minSites int) {
		s.setRelays(2)
		p := s.trainAll(elasticAt("a", minSites))[0]
		s.stopRelays(0, 1)
		s.stopRelays(0, 0)()
		s.waits(p, "the job: relay 1 of a")
	})
}

// The old process is away from before the relay's first restart until after its last.
func TestAReplacedProcessCommitsNothingAfterTheOnlyRelayRestarts(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		before, after func(*Stage)
		told          error
	}{
		"with its disk":        {func(*Stage) {}, func(s *Stage) { s.stopRelays(0)() }, braid.ErrReplaced},
		"after a reboot":       {func(*Stage) {}, (*Stage).reboot, braid.ErrReplaced},
		"with an old disk":     {func(*Stage) {}, func(s *Stage) { s.oldDisks(0) }, braid.ErrJobLost},
		"old, after a reboot":  {func(*Stage) {}, func(s *Stage) { s.oldDisks(0); s.reboot() }, braid.ErrJobLost},
		"it had an empty disk": {func(s *Stage) { s.emptyDisks(0) }, func(s *Stage) { s.oldDisks(0) }, braid.ErrJobLost},
		"it had a failed disk": {func(s *Stage) { s.emptyDisks(0); s.failDisks(errors.New("full"), 0) }, func(s *Stage) { s.oldDisks(0) }, braid.ErrJobLost},
	} {
		t.Run(name, func(t *testing.T) {
			eachKind(t, 1, func(s *Stage, minSites int) {
				cfg := elasticAt("a", minSites)
				old := s.trainAll(cfg)[0]
				plug, start := old.unplug(), s.stopRelays(0)
				s.backUp(0)
				start()
				c.before(s)
				s.trainAll(cfg)[0].Kill()
				c.after(s)
				s.staysOut(old, plug, c.told)
			})
		})
	}
}

func TestAReplacedHostIsNotTakenBackAfterTheOnlyRelayRestarts(t *testing.T) {
	t.Parallel()
	OnStage(t, 1, 2, func(s *Stage) {
		cfg := braid.JobConfig{Name: "run", Hosts: map[string][]int{"a": {0, 1}}}
		first, plain := s.Boot(0, 0), s.Boot(0, 1)
		jobs, _ := s.JoinAll(cfg, first, plain)
		s.commitOnce(jobs...)
		plug, successor := plain.unplug(), s.Boot(0, 1)
		next, _ := s.JoinAll(cfg, successor)
		s.commitOnce(jobs[0], next[0])
		successor.Kill()
		first.Kill()
		time.Sleep(time.Second) // for what they have sent
		s.stopRelays(0)()
		plug()
		if _, err := s.Boot(0, 0).Join(s.Within(time.Minute), cfg); err == nil {
			s.Error("it has joined the replaced host")
		}
		if _, err := jobs[1].Begin(s.Within(time.Minute)); !errors.Is(err, map[bool]error{true: braid.ErrReplaced, false: braid.ErrJobLost}[s.bad == nil]) {
			s.Errorf("the old host is told %v", err)
		}
	})
}
