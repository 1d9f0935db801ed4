package endpoint_test

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/braid-net/braid/internal/host/codec"
	"github.com/braid-net/braid/internal/host/collective"
	"github.com/braid-net/braid/internal/host/commit"
	"github.com/braid-net/braid/internal/host/tensor"
	"github.com/braid-net/braid/internal/host/transport"
	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/wire"
	"github.com/braid-net/braid/internal/run/bench/gradient"
)

// The first bytes of a collective's chunks, and the length of its header.
const (
	partialSum, result = 3, 4
	collectiveHead     = wire.MessageOverhead + 62
)

// summing is three sites that sum the same gradients in every step.
type summing struct {
	*overlay
	jobs    []*collective.Job
	steps   []*collective.Step
	spec    collective.Spec
	ops     [3]*collective.Op
	inputs  [3][]byte
	results [3][]byte
}

func newSumming(t *testing.T, cfg collective.JobConfig, kind collective.Kind, size int) *summing {
	s := &summing{overlay: newOverlay(t, 3), spec: collective.Spec{Kind: kind, Type: tensor.F32, Size: size}}
	s.jobs, s.steps = s.beginJob(cfg)
	return s
}

func (s *summing) submit() {
	format, _ := gradient.ParseFormat("f32")
	for rank, step := range s.steps {
		src := make([]byte, s.spec.Size)
		gradient.NewStep(format, gradient.Floats, 3, 1, 0).Fill(src, 0, rank)
		s.results[rank] = make([]byte, s.spec.Size)
		if s.spec.Kind == collective.ReduceScatter {
			s.results[rank] = make([]byte, s.spec.Size/3)
		}
		s.inputs[rank], s.ops[rank] = src, step.Submit(s.now, 0, s.spec, s.results[rank], src, nil)
	}
}

func (s *summing) awaitResults() {
	s.until(10*time.Second, "summing", func() bool {
		return !slices.ContainsFunc(s.ops[:], func(o *collective.Op) bool { return !o.Complete() })
	})
}

// finish seals the step, opens the next, and returns how the first ended.
func (s *summing) finish() (outcome commit.Outcome) {
	for _, step := range s.steps {
		step.Seal(s.now)
	}
	for rank, step := range s.steps {
		s.until(10*time.Second, "deciding", func() (decided bool) {
			outcome, decided = step.Outcome()
			return decided
		})
		s.steps[rank] = s.jobs[rank].Begin(s.now)
	}
	return outcome
}

func wantCaught(t *testing.T, outcome commit.Outcome, site mesh.Site, words string) {
	t.Helper()
	if outcome.Committed || outcome.Fault.Site != site || !strings.Contains(outcome.Fault.Detail, words) {
		t.Errorf("got %+v, want an abort that names site %d and says %q", outcome, site, words)
	}
}

// The packet is sealed afresh, so it is as if the bit had changed in its sender's memory.
func TestABitFlippedInAHostAbortsTheStep(t *testing.T) {
	for _, c := range codec.All {
		for _, where := range []struct {
			kind     collective.Kind
			chunk    byte
			schedule collective.Schedule // only with trees does a small sum's result travel
		}{{collective.AllReduce, partialSum, collective.Auto}, {collective.AllReduce, partialSum, collective.Trees},
			{collective.AllReduce, result, collective.Trees}, {collective.ReduceScatter, partialSum, collective.Auto}} {
			t.Run(fmt.Sprint(c, where), func(t *testing.T) {
				s, culprit := newSumming(t, collective.JobConfig{Codec: c, Schedule: where.schedule}, where.kind, 6<<10), -1
				s.tamper = func(p *wire.Packet) {
					if p.Type == uint8(transport.TypeCollective) && p.Payload[wire.MessageOverhead] == where.chunk && culprit < 0 {
						culprit = slices.IndexFunc(s.sites, func(at *site) bool { return at.last[0].From == p.From || at.last[1].From == p.From })
						p.Payload[len(p.Payload)/2] ^= 1
					}
				}
				s.submit()
				outcome := s.finish()
				wantCaught(t, outcome, mesh.Site(culprit), fmt.Sprintf("the check of the sum failed from host %c/0", 'a'+culprit))
				s.submit()
				if outcome := s.finish(); !outcome.Committed {
					t.Errorf("the retry: %+v", outcome)
				}
			})
		}
	}
}

func TestABitFlippedInSrcAfterTheCallAbortsTheStep(t *testing.T) {
	s := newSumming(t, collective.JobConfig{}, collective.AllReduce, 6<<10)
	s.submit()
	s.inputs[2][2] ^= 0x40
	if s.finish().Committed {
		t.Error("the damaged input was summed, and committed")
	}
}

func TestSrcIsGuardedWhileItWaitsForItsTurn(t *testing.T) {
	for _, kind := range []collective.Kind{collective.AllReduce, collective.ReduceScatter} {
		s := newSumming(t, collective.JobConfig{}, kind, 3<<20)
		s.submit()
		called := s.now
		s.until(time.Second, "hashing", func() bool { return s.now.After(called) })
		for at := 2; at < 3<<20; at += 1 << 20 { // in each member's part
			s.inputs[2][at] ^= 0x40
		}
		wantCaught(t, s.finish(), 2, "at host c/0: src changed after the call")
	}
}

func TestABitFlippedInDstBeforeTheVoteAbortsTheStep(t *testing.T) {
	for _, kind := range []collective.Kind{collective.AllReduce, collective.ReduceScatter} {
		s := newSumming(t, collective.JobConfig{}, kind, 6<<10)
		s.submit()
		s.awaitResults()
		s.results[2][0] ^= 1
		wantCaught(t, s.finish(), 2, "at host c/0: a result changed in dst")
	}
}

func TestABitFlippedInDstWhileTheStepWaitsForALateMemberAbortsIt(t *testing.T) {
	s := newSumming(t, collective.JobConfig{}, collective.AllReduce, 2<<20)
	s.submit()
	s.awaitResults()
	small := func(rank int) {
		s.steps[rank].Submit(s.now, 0, collective.Spec{Kind: collective.AllReduce, Type: tensor.F32}, nil, nil, nil)
		s.steps[rank].Seal(s.now)
	}
	small(1)
	small(2)
	late := s.now.Add(5 * time.Second)
	s.until(time.Minute, "waiting", func() bool { return s.now.After(late) })
	s.results[2][0] ^= 1
	small(0)
	wantCaught(t, s.finish(), 2, "at host c/0: a result changed in dst")
}

func TestAnAbortLeavesNoTraceInTheResidual(t *testing.T) {
	// run returns the results of three commits. The step is small enough to be one star, with one root.
	run := func(aborting bool) (results [][]byte) {
		s := newSumming(t, collective.JobConfig{Codec: codec.Int4, ErrorFeedback: true}, collective.AllReduce, 6<<10)
		for range 3 {
			if aborting {
				s.submit()
				s.awaitResults()
				s.steps[1].Abort(s.now, "testing")
				s.finish()
			}
			s.submit()
			if outcome := s.finish(); !outcome.Committed {
				t.Fatalf("%+v", outcome)
			}
			results = append(results, s.results[0])
		}
		return results
	}
	calm := run(false)
	if bytes.Equal(calm[0], calm[1]) || bytes.Equal(calm[1], calm[2]) {
		t.Error("the residual did not advance on a commit")
	}
	if !slices.EqualFunc(calm, run(true), bytes.Equal) {
		t.Error("aborts changed the results")
	}
}

// travelled runs one step, and returns the bytes of its chunks as a share of what raw ones would be.
func (s *summing) travelled() float64 {
	sent := 0
	s.tamper = func(p *wire.Packet) {
		if p.Type == uint8(transport.TypeCollective) && (p.Payload[wire.MessageOverhead] == partialSum || p.Payload[wire.MessageOverhead] == result) {
			sent += len(p.Payload) - collectiveHead
		}
	}
	s.submit()
	if outcome := s.finish(); !outcome.Committed {
		s.t.Fatalf("%+v", outcome)
	}
	return float64(sent) / float64(4*s.spec.Size)
}

func TestThePlannerIsToldTheBytesThatTravel(t *testing.T) {
	const size = 1 << 20
	for c, want := range map[codec.Codec]float64{codec.Raw: 1, codec.Lossless: 0.853, codec.Int8: 8.5 / 32, codec.Int4: 4.5 / 32} {
		s := newSumming(t, collective.JobConfig{Codec: c, Schedule: collective.Ring}, collective.AllReduce, size)
		near := func(what string, got float64) {
			if got < want-0.005 || got > want+0.005 {
				t.Errorf("%v: %s %.3f of the raw bytes, want %.3f", c, what, got, want)
			}
		}
		near("the links carried", s.travelled())
		s.submit()
		work := s.sites[0].Work()
		near("the outstanding work is", float64(work.Jobs[0].Outstanding)/size)
		var owed uint64
		for _, to := range work.To {
			owed += to.Tree + to.Routed
		}
		const slices = 19 // a ring's member sends one chunk of each that it roots or ends, and two of any other
		if chunks := float64(owed) / want / (size / slices); chunks < 1.25*slices || chunks > 1.4*slices {
			t.Errorf("%v: the backlog is %.1f chunks", c, chunks)
		}
		s.awaitResults()
		s.step()
		for _, to := range s.sites[0].Work().To {
			if to.Tree+to.Routed != 0 {
				t.Errorf("%v: %+v is left in the backlog", c, to)
			}
		}
	}
}

func TestAHostThatIsShortOfCPUHasItsJobSendRaw(t *testing.T) {
	s := newSumming(t, collective.JobConfig{Schedule: collective.Ring}, collective.AllReduce, 32<<20)
	var late time.Duration
	slow := s.sites[1].Collectives
	slow.Clock = func() time.Time {
		late = time.Millisecond - late // so every slice seems to take that long
		return s.now.Add(-late)
	}
	s.travelled() // in which it finds out
	if share := s.travelled(); share < 0.99 {
		t.Errorf("with a slow host, the links carried %.3f of the raw bytes", share)
	}
	slow.Clock = func() time.Time { return s.now }
	for end := s.now.Add(3 * time.Second); s.now.Before(end); {
		s.step()
	}
	if share := s.travelled(); share > 0.86 {
		t.Errorf("once it had recovered, they carried %.3f", share)
	}
}
