package sim

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/braid-net/braid/internal/host/collective"
	"github.com/braid-net/braid/internal/host/commit"
	"github.com/braid-net/braid/internal/host/tensor"
	"github.com/braid-net/braid/internal/host/transport"
	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/wire"
)

// carries reports whether a frame is an endpoint's packet of the given type.
func carries(f *wire.Frame, typ transport.Type) bool {
	p, ok := f.Peek()
	return ok && transport.Type(p.Type) == typ
}

func (r *record) knownAt(m *machine) bool {
	return slices.ContainsFunc(r.witnesses, func(p *process) bool { return p == m.process })
}

func (r *record) knownEverywhere(j *job) bool {
	return !slices.ContainsFunc(j.members, func(m *machine) bool { return !r.knownAt(m) })
}

// TestPartitionSweptAcrossCommit cuts off each site in turn, at each of a step's
// commit messages in turn. The job's judge sees to it that no outcome is split.
func TestPartitionSweptAcrossCommit(t *testing.T) {
	t.Parallel()
	for minority := range mesh.Site(3) {
		t.Run(fmt.Sprint("site ", minority), func(t *testing.T) {
			t.Parallel()
			var committed, aborted, doubted int
			for message := 1; ; message++ {
				r, doubt, cut := partitionAt(t, minority, message)
				if !cut {
					t.Logf("%d messages: %d committed, %d aborted, %d in doubt", message-1, committed, aborted, doubted)
					break
				}
				if r.outcome.Committed {
					committed++
				} else {
					aborted++
				}
				if doubt {
					doubted++
				}
			}
			if committed == 0 || aborted == 0 || doubted == 0 {
				t.Error("the sweep did not reach every kind of ending")
			}
		})
	}
}

func partitionAt(t *testing.T, minority mesh.Site, message int) (r *record, doubt, cut bool) {
	s := begin(t, cluster(3, 1, 2))
	j := s.train(4<<10, training{deadline: 2 * time.Second})
	j.target = 1
	s.hooks.toHost = func(_ *process, f *wire.Frame) {
		if r := j.steps[0]; r != nil && !r.knownEverywhere(j) && carries(f, transport.TypeCommit) {
			message--
			if message == 0 {
				s.partition(mesh.SetOf(minority), true)
				cut = true
			}
		}
	}
	s.until("the majority decides", func() bool {
		r = j.steps[0]
		return r != nil && !slices.ContainsFunc(j.members, func(m *machine) bool { return m.site != minority && !r.knownAt(m) })
	})
	s.wait(time.Second)
	if !r.knownEverywhere(j) {
		s.wait(j.deadline + decisionTime)
		doubt = slices.ContainsFunc(j.members, func(m *machine) bool { return r.attempts[m] != nil && r.attempts[m].inDoubt })
	}
	s.hooks.toHost = nil
	s.partition(mesh.SetOf(minority), false)
	s.until("the site in doubt learns the outcome", func() bool { return r.knownEverywhere(j) })
	s.end()
	return r, doubt, cut
}

// eachVictim runs a test with a site's delegate as the victim, and with a plain host.
func eachVictim(t *testing.T, test func(s *script, j *job, victim *machine)) {
	for id, name := range []string{"delegate", "plain host"} {
		t.Run(name, func(t *testing.T) {
			s := begin(t, cluster(3, 2, 2))
			j := s.train(256<<10, training{deadline: 5 * time.Second})
			s.commits(j, 1)
			victim := s.hostAt[1][id]
			test(s, j, victim)
			for _, m := range s.machines {
				s.expect(m == victim || m.lives <= 1, "%v was restarted too", m)
			}
			s.end()
		})
	}
}

func TestHostKilledBeforeItsSiteVotes(t *testing.T) {
	t.Parallel()
	eachVictim(t, func(s *script, j *job, victim *machine) {
		s.until("the victim begins step 1", func() bool { return j.record(1).attempts[victim] != nil })
		s.wait(30 * time.Millisecond)
		r := j.record(1)
		s.expect(!r.attempts[victim].voted(), "the victim has voted already")
		s.kill(victim)
		for _, m := range j.members {
			if m == victim {
				continue
			}
			s.until("the step ends everywhere", func() bool { return r.knownAt(m) })
			o, _ := r.attempts[m].step.Outcome()
			s.expect(!o.Committed && o.Fault.Site == victim.site && o.Fault.Cause == commit.Silent &&
				strings.Contains(o.Fault.Detail, fmt.Sprint("host ", victim.id)), "%v was told %+v", m, o)
		}
		s.start(victim)
		s.commits(j, 1)
	})
}

func TestHostKilledAfterItsVote(t *testing.T) {
	t.Parallel()
	eachVictim(t, func(s *script, j *job, victim *machine) {
		// It dies as the outcome is about to reach it.
		s.hooks.toHost = func(p *process, f *wire.Frame) {
			if r := j.steps[1]; p.machine == victim && r != nil && r.outcome.Committed && !r.knownAt(victim) {
				s.kill(victim)
				f.B = f.B[:0]
			}
		}
		// The others hear late from its site, and it later still from them.
		s.links[0][1].delay, s.links[2][1].delay = 80*time.Millisecond, 80*time.Millisecond
		s.until("the victim dies", func() bool { return !victim.running() })
		s.hooks.toHost = nil
		s.expect(!j.record(1).knownAt(victim), "the victim learnt the outcome")
		s.wait(time.Second)
		s.start(victim)
		s.until("the victim learns the outcome and fetches the result", func() bool { return j.record(1).knownAt(victim) && j.fetched == 1 })
		s.commits(j, 1)
	})
}

// A restarted host refuses the chunks of a step that it has forgotten, for as
// long as other sites' absence keeps that step open.
func TestRefusedChunksStarveNoStream(t *testing.T) {
	t.Parallel()
	cfg := cluster(4, 1, 1)
	cfg.link = func(int, int) linkSpec {
		return linkSpec{capacity: 3e6, delay: 15 * time.Millisecond, queue: 100 * time.Millisecond}
	}
	s := begin(t, cfg)
	from, victim, others := s.hostAt[0][0], s.hostAt[1][0], []*machine{s.relayAt[2][0], s.relayAt[3][0]}
	work := func(uint64, uint32) []collective.Spec {
		return []collective.Spec{{Kind: collective.AllReduce, Type: tensor.BF16, Size: 8 << 20}}
	}
	j := s.addJob(collective.JobConfig{Name: "train", Hosts: s.everyHost(), Schedule: collective.Ring},
		training{compute: 3 * time.Second, groups: 1, work: work}, math.MaxUint64)
	s.commits(j, 1)
	for _, relay := range others {
		s.kill(relay)
	}
	s.until("step 1 begins", func() bool { return j.record(1).attempts[from] != nil })
	s.kill(victim)
	s.wait(400 * time.Millisecond) // so that chunks bounce, and the path's window shrinks
	s.start(victim)
	s.wait(3 * time.Second)
	s.delivered(s.stream(from, victim, 128<<10))
	s.expect(!j.record(1).knownAt(from), "the stream got through only when the step had ended")
	for _, relay := range others {
		s.start(relay)
	}
	s.end()
}
