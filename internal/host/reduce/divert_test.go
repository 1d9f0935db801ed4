package reduce

import (
	"testing"

	"github.com/braid-net/braid/internal/host/schedule"
	"github.com/braid-net/braid/internal/host/transport"
	"github.com/braid-net/braid/internal/proto/mesh"
)

// chained begins a step whose slices all go along chains, with members that divert chunks by draw.
func chained(p *party, draw func() float64) (dsts [][]byte) {
	n := len(p.members)
	for _, m := range p.members {
		m.job.host.DrawWait = draw
	}
	dsts, _ = p.begin(1, func(int) int { return 60 << 10 })
	for i := range p.members[0].attempt.ops[0].slices {
		trees := schedule.Chain(p.rand.IntN(n), p.rand.Perm(n))
		for _, m := range p.members {
			m.attempt.waiting = nil
			m.attempt.ops[0].setTrees(p.now, i, trees, modes{transport.Edge, transport.Edge})
		}
	}
	return dsts
}

func TestEachInputIsCountedOnceThoughChunksAreDivertedShuffledAndRepeated(t *testing.T) {
	kinds := map[uint8]int{}
	for seed := range uint64(20) {
		p := newParty(3+int(seed%5), Config{Schedule: Trees}, seed)
		dsts := chained(p, func() float64 { return p.rand.Float64() * 0.3 })
		type chunk struct {
			kind     uint8
			slice    uint32
			from, to mesh.Host
		}
		chunks := map[chunk]bool{}
		p.spy = func(from, to mesh.Host, m *Message) {
			kinds[m.Kind]++
			if m.Kind == kindPartial || m.Kind == kindResult {
				chunks[chunk{m.Kind, m.slice, from, to}] = true
			}
		}
		p.run(1e6)
		p.demandSums(t, dsts)
		if least := 2 * (len(p.members) - 1) * len(p.members[0].attempt.ops[0].slices); len(chunks) != least {
			t.Errorf("seed %d: %d chunks have travelled, where %d would do", seed, len(chunks), least)
		}
	}
	if kinds[kindSkipped] < 100 || kinds[kindCharge] < 100 {
		t.Errorf("only %d ancestors were skipped, and %d holders charged", kinds[kindSkipped], kinds[kindCharge])
	}
}
