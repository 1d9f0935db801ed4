package checkup

import (
	"testing"
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
)

func TestOnlyLossToSeveralPeersIsTheRelaysOwn(t *testing.T) {
	for name, c := range map[string]struct {
		resent [3]int // of 1,000 packets to each peer
		cutOff bool
		lossy  bool
	}{
		"to all":                {resent: [3]int{10, 12, 9}, lossy: true},
		"to one that overflows": {resent: [3]int{0, 200, 1}},
		"after an outage":       {resent: [3]int{10, 12, 9}, cutOff: true},
	} {
		var p Pulse
		now := time.Unix(1e9, 0)
		if c.cutOff {
			p.CutOff(now.Add(-time.Second))
		}
		for peer, resent := range c.resent {
			p.Count(now, mesh.RelaySubject(0, uint8(peer)), 1000, resent)
		}
		p.Sample(now)
		if loss := p.Vitals().Loss; (loss > accusedLoss) != c.lossy {
			t.Errorf("%s: loss %v", name, loss)
		}
	}
}
