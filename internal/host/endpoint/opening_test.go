package endpoint_test

import (
	"slices"
	"testing"
	"time"

	"github.com/braid-net/braid/internal/host/collective"
	"github.com/braid-net/braid/internal/host/commit"
	"github.com/braid-net/braid/internal/host/tensor"
	"github.com/braid-net/braid/internal/host/transport"
	"github.com/braid-net/braid/internal/proto/wire"
)

const opening = 6

// spoil returns a tamperer that makes collectives' messages of one kind unreadable.
func spoil(kind byte) func(*wire.Packet) {
	return func(p *wire.Packet) {
		if p.Type == uint8(transport.TypeCollective) && p.Payload[wire.MessageOverhead] == kind {
			p.Payload[wire.MessageOverhead] = 0
		}
	}
}

func (s *summing) idle(span time.Duration) {
	for range span / hop {
		s.step()
	}
}

func TestNoStepCommitsBeforeEveryMemberHasTheNextOpening(t *testing.T) {
	s := newSumming(t, collective.JobConfig{}, collective.AllReduce, 6<<10)
	s.tamper = spoil(opening)
	s.submit()
	for _, step := range s.steps {
		step.Seal(s.now)
	}
	s.awaitResults()
	s.idle(time.Second)
	if outcome, decided := s.steps[0].Outcome(); decided {
		t.Fatalf("with no opening: %+v", outcome)
	}
	s.steps[1].Abort(s.now, "enough")
	s.finish()
	s.tamper = nil
	for range 3 { // the leader alone has the aborted step's, and must not use it
		s.submit()
		if outcome := s.finish(); !outcome.Committed {
			t.Fatalf("afterwards: %+v", outcome)
		}
	}
}

func TestAnOpeningThatIsDamagedInAHostAbortsOnlyItsStep(t *testing.T) {
	s := newSumming(t, collective.JobConfig{}, collective.AllReduce, 6<<10)
	s.tamper = func(p *wire.Packet) {
		if p.Type == uint8(transport.TypeCollective) && p.Payload[wire.MessageOverhead] == opening {
			p.Payload[collectiveHead] ^= 1
		}
	}
	s.submit()
	if outcome := s.finish(); outcome.Fault.Cause != commit.Diverged {
		t.Errorf("got %+v", outcome)
	}
	s.tamper = nil
	s.submit()
	if outcome := s.finish(); !outcome.Committed {
		t.Errorf("the retry: %+v", outcome)
	}
}

// One member has used up the opening, so it has other trees for the second operation. That is no fault of the sum's.
func TestTheCallAfterOneThatDiffersIsNotBlamed(t *testing.T) {
	s := newSumming(t, collective.JobConfig{}, collective.AllReduce, 0)
	s.tamper = func(p *wire.Packet) { // nothing of the first operation arrives
		const index = wire.MessageOverhead + 32
		if p.Type == uint8(transport.TypeCollective) && p.Payload[index] == 0 {
			p.Payload[wire.MessageOverhead] = 0
		}
	}
	for rank, step := range s.steps {
		for _, size := range []int{[]int{64 << 10, 4, 4}[rank], 8 << 10} {
			step.Submit(s.now, 0, collective.Spec{Kind: collective.AllReduce, Type: tensor.F32, Size: size}, make([]byte, size), make([]byte, size), nil)
		}
	}
	s.idle(time.Second)
	if slices.ContainsFunc(s.steps, (*collective.Step).Detached) {
		outcome, _ := s.steps[0].Outcome()
		t.Fatalf("the second operation ended the step: %+v", outcome)
	}
}

func TestASmallCallThatOnlyTheLeaderMakesAbortsTheStep(t *testing.T) {
	s := newSumming(t, collective.JobConfig{}, collective.AllReduce, 4)
	s.submit()
	s.steps[0].Submit(s.now, 0, collective.Spec{Kind: collective.Broadcast, Root: 2, Size: 4}, make([]byte, 4), nil, nil)
	if outcome := s.finish(); outcome.Fault.Cause != commit.Mismatch {
		t.Errorf("got %+v", outcome)
	}
}
