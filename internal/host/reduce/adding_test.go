package reduce

import (
	"encoding/binary"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/braid-net/braid/internal/host/codec"
	"github.com/braid-net/braid/internal/host/tensor"
	"github.com/braid-net/braid/internal/host/transport"
	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/wire"
)

func (p *party) drawAdders(from ...uint8) *party {
	p.members[0].job.host.DrawAdder = func() uint8 { return from[p.rand.IntN(len(from))] }
	return p
}

func isChunk(m *Message) bool {
	return m.Kind == kindPartial || m.Kind == kindResult || m.Kind == kindInput
}

func TestEachInputIsCountedOnceWhoeverAddsIt(t *testing.T) {
	for seed := range uint64(20) {
		p := newPartyOf(2+int(seed%5), 3, nil, Config{Schedule: Trees, Reproducible: seed%2 == 0}, seed).drawAdders(0, 1, 2, 3, 200)
		dsts, _ := p.begin(1, large)
		p.run(1e6)
		p.demandSums(t, dsts)
		for _, m := range p.hosts {
			if m.job.Adding() {
				t.Errorf("seed %d: %v still sends", seed, m.Self())
			}
		}
	}
}

func TestAMemberWithAddersSendsItsInputOnceAndGetsItsResultOnce(t *testing.T) {
	p := newPartyOf(6, 3, nil, Config{Schedule: Trees}, 1).drawAdders(1, 2)
	type chunk struct {
		from, to mesh.Host
		slice    uint32
		kind     uint8
	}
	seen, sent, got := map[chunk]bool{}, map[mesh.Host]int{}, map[mesh.Host]int{}
	p.spy = func(from, to mesh.Host, m *Message) {
		if c := (chunk{from, to, m.slice, m.Kind}); isChunk(m) && !seen[c] {
			seen[c], sent[from], got[to] = true, sent[from]+1, got[to]+1
		}
	}
	dsts, _ := p.begin(1, large)
	p.run(1e6)
	p.demandSums(t, dsts)
	for _, m := range p.members {
		if count := len(m.attempt.ops[0].slices); sent[m.Self()] != count || got[m.Self()] != count {
			t.Errorf("%v sent %d chunks and got %d, for %d slices", m.Self(), sent[m.Self()], got[m.Self()], count)
		}
	}
}

// sumFloats returns the first member's result, and how many chunks went to siblings.
func (p *party) sumFloats(t *testing.T, spec Spec, shift uint8) (result []byte, added int) {
	t.Helper()
	p.spy = func(_, to mesh.Host, m *Message) { added += min(int(to.ID), 1) }
	r := rand.New(rand.NewPCG(1, 1))
	for rank, m := range slices.Backward(p.members) {
		var src []byte
		for len(src) < spec.Size { // as bf16, each is two numbers
			src = binary.LittleEndian.AppendUint32(src, math.Float32bits(float32(r.NormFloat64()))&^0x4000)
		}
		result = make([]byte, spec.Size)
		m.attempt = m.job.Begin(p.now, 1, 0, m)
		m.attempt.Add(Request{Spec: spec, Dst: result, Src: NewInput(src), Shift: shift * uint8(rank%2), Done: func(time.Time) {}}).Start(p.now)
		m.attempt.Seal()
	}
	p.run(1e6)
	first, _ := p.members[0].attempt.Done()
	for rank, m := range p.members {
		if digest, done := m.attempt.Done(); !done || digest != first {
			t.Fatalf("rank %d: done %v, with faults %v", rank, done, m.faults)
		}
	}
	return result, added
}

func TestAddersChangeNoBit(t *testing.T) {
	for name, c := range map[string]struct {
		cfg     Config
		dtype   tensor.DType
		weights []int
		shift   uint8
	}{
		"f32":                    {dtype: tensor.F32},
		"raw bf16":               {cfg: Config{Codec: codec.Raw}, dtype: tensor.BF16},
		"weighted":               {dtype: tensor.BF16, weights: []int{1, 7, 3, 1000, 2}},
		"scaled":                 {dtype: tensor.F32, shift: 3},
		"reproducible":           {cfg: Config{Reproducible: true}, dtype: tensor.BF16},
		"reproducible, weighted": {cfg: Config{Reproducible: true}, dtype: tensor.F32, weights: []int{1, 7, 3, 1000, 2}},
		"int8":                   {cfg: Config{Codec: codec.Int8, ErrorFeedback: true}, dtype: tensor.F32},
	} {
		t.Run(name, func(t *testing.T) {
			c.cfg.Schedule = Trees
			spec := Spec{Kind: AllReduce, Type: c.dtype, Average: c.weights != nil, Size: 100<<10 + 4}
			want, _ := newPartyOf(5, 3, c.weights, c.cfg, 1).sumFloats(t, spec, c.shift)
			got, added := newPartyOf(5, 3, c.weights, c.cfg, 1).drawAdders(0, 1, 2).sumFloats(t, spec, c.shift)
			if !slices.Equal(got, want) || (added == 0) != c.cfg.Codec.Lossy() {
				t.Errorf("the same bits: %v, with %d chunks for siblings", slices.Equal(got, want), added)
			}
		})
	}
}

func TestAMemberAbortsForDamageThatItsAdderFinds(t *testing.T) {
	for _, kind := range []uint8{kindInput, kindPartial, kindResult} {
		p := newPartyOf(5, 2, nil, Config{Schedule: Trees, Codec: codec.Raw}, 1).drawAdders(1)
		var sender, adder mesh.Host
		var slice uint32
		p.spy = func(from, to mesh.Host, m *Message) {
			if m.Kind == kind && to.ID == 1 && (adder.ID == 0 || (from == sender && to == adder && m.slice == slice)) {
				sender, adder, slice = from, to, m.slice
				m.Body[len(m.Body)-1] ^= 1
			}
		}
		p.begin(1, large)
		p.run(1e6)
		m := p.members[adder.Site]
		if _, done := m.attempt.Done(); done || len(m.faults) == 0 || m.faults[0].Site != sender.Site || !strings.Contains(m.faults[0].Detail, "/1: "+codec.ErrChunk.Error()) {
			t.Errorf("kind %d from %v to %v: done %v, with faults %v", kind, sender, adder, done, m.faults)
		}
	}
}

func TestAnAdderRejectsWhatIsNotForIt(t *testing.T) {
	p := newPartyOf(3, 3, nil, Config{Schedule: Trees}, 1).drawAdders(1)
	var input Message
	p.spy = func(from, _ mesh.Host, m *Message) {
		if m.Kind == kindInput && from.Site == 0 {
			input, input.Body = *m, slices.Clone(m.Body)
		}
	}
	p.begin(1, large)
	p.run(1e6)
	input.Step++
	for name, c := range map[string]struct {
		from, to int // among the hosts
		alter    func(*Message)
	}{
		"a sibling that is not the adder": {0, 2, func(*Message) {}},
		"an input from another site":      {3, 1, func(*Message) {}},
		"an input from another sibling":   {2, 1, func(*Message) {}},
		"an assignment":                   {3, 1, func(m *Message) { m.Kind = kindAssign }},
		"half a brief":                    {0, 1, func(m *Message) { m.Body = m.Body[:9] }},
		"other trees":                     {0, 1, func(m *Message) { m.trees++ }},
		"a slice beyond the end":          {0, 1, func(m *Message) { m.slice = math.MaxUint32 }},
		"no type":                         {0, 1, func(m *Message) { m.spec.Type = 0 }},
		"a broadcast":                     {0, 1, func(m *Message) { m.spec.Kind = Broadcast }},
		"more than the slice":             {0, 1, func(m *Message) { m.Body = append(m.Body, make([]byte, 2<<10)...) }},
	} {
		m, j := input, p.hosts[c.to].job
		m.Frame = wire.Alloc(0)
		c.alter(&m)
		if j.Admit(p.now, p.hosts[c.from].Self(), &m) && j.Add(p.now, m) != transport.Invalid {
			t.Errorf("it takes %s", name)
		}
	}
	input.Frame = wire.Alloc(0)
	if j := p.hosts[1].job; !j.Admit(p.now, p.hosts[0].Self(), &input) || j.Add(p.now, input) != transport.Kept {
		t.Error("it does not take the input as it was")
	}
}
