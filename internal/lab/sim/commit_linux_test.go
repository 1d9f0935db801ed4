package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/braid-net/braid/internal/host/collective"
	"github.com/braid-net/braid/internal/host/tensor"
)

// begin has every host begin a step.
func (b *bulkJob) begin() []*collective.Step {
	steps := make([]*collective.Step, len(b.hosts))
	for i, p := range b.hosts {
		p.run(func() { steps[i] = b.cores[i].Begin(p.now()) })
	}
	return steps
}

// commit seals them, and returns how long it takes until all know that they have committed.
func (b *bulkJob) commit(steps []*collective.Step) time.Duration {
	sealed := b.now
	for i, p := range b.hosts {
		p.run(func() { steps[i].Seal(p.now()) })
	}
	b.until("the step commits", func() bool {
		return !slices.ContainsFunc(steps, func(s *collective.Step) bool { o, _ := s.Outcome(); return !o.Committed })
	})
	return b.now - sealed
}

func TestNoPausedRelayDelaysACommit(t *testing.T) {
	t.Parallel()
	const delay = 20 * time.Millisecond
	cfg := cluster(3, 3, 3)
	cfg.link = func(int, int) linkSpec { return linkSpec{capacity: 20e6, delay: delay, queue: 100 * time.Millisecond} }
	s := begin(t, cfg)
	job := s.joinBulk()
	s.wait(3 * time.Second)
	for _, relay := range slices.Concat(s.relayAt...) {
		steps := job.begin()
		for i, p := range job.hosts {
			if p.id == 0 { // so that the check has passed
				p.run(func() { steps[i].Seal(p.now()) })
			}
		}
		s.wait(time.Second)
		relay.process.paused = true
		took := job.commit(steps)
		s.expect(took < 2*delay+5*time.Millisecond, "with %v paused the commit took %v", relay, took)
		s.resume(relay)
		s.wait(time.Second)
	}
}

// A host with no room defers a whole batch. It must then get each notice in time, whichever operation it begins first.
func TestAHostWithNoRoomGetsEveryNoticeOfABatch(t *testing.T) {
	t.Parallel()
	const groups, size = 12, 64 << 10
	s := begin(t, cluster(2, 2, 1))
	job := s.joinBulk()
	job.hosts[1].host.core.Collectives.LimitMemory(0)
	steps, results := job.begin(), 0
	submit := func(host int, group uint32) {
		p, spec := job.hosts[host], collective.Spec{Kind: collective.AllReduce, Type: tensor.F32, Size: size}
		p.run(func() {
			steps[host].Submit(p.now(), group, spec, make([]byte, size), make([]byte, size), func() { results += host })
		})
	}
	for group := range uint32(groups) {
		submit(0, group)
	}
	s.wait(time.Second)
	for done := range groups {
		submit(1, uint32(groups-1-done))
		s.until("the operation has its result", func() bool { return results > done })
	}
	job.commit(steps)
}
