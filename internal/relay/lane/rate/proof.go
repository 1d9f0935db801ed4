package rate

import (
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
)

// A probe that nothing slowed may have spent only tokens, and a bucket is not always noticed. So such a probe
// can show that a link has come back, but that it has grown only by proofGain. See journal/shapers.md.
const proofGain = 1.25

// proof is the most that a link has lately carried for longer than tokens last.
type proof struct {
	flow, most float64
}

// observe takes the bytes that passed in a span. A rest says nothing against the most.
func (p *proof) observe(passed float64, span time.Duration, busy bool) {
	if busy {
		p.most *= 1 - weight(span, longMemory)
	}
	p.flow += (passed/span.Seconds() - p.flow) * weight(span, slowMemory)
	p.most = max(p.most, p.flow)
}

// credible returns how much to believe of the rate of a probe that was not slowed.
func (l *Link) credible(rate float64) float64 {
	if l.hasBucket() {
		return min(rate, max(l.proof.most, mostGain*leastPulsing))
	}
	// One bad lane can spoil a link's first measure, and work would take many steps to show a quarter of what its trunk was sized for.
	return min(rate, max(proofGain*l.proof.most, mesh.AssumedCapacity, l.trunk.Sized/4))
}
