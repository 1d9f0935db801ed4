package reduce

import (
	"testing"
	"time"

	"github.com/braid-net/braid/internal/host/tensor"
)

func TestThousandsOfTinyOperationsDoNotAllGoDirect(t *testing.T) {
	const count = 4 * mostTiny
	for _, groups := range []int{1, count} {
		p := newParty(6, Config{}, 1)
		m, direct := p.members[1], 0
		m.attempt = m.job.Begin(p.now, 1, 0, m)
		for i := range count {
			o := m.attempt.Add(Request{Group: uint32(i % groups), Spec: Spec{Kind: AllReduce, Type: tensor.I32, Size: tinyBytes},
				Dst: make([]byte, tinyBytes), Src: NewInput(make([]byte, tinyBytes)), Done: func(time.Time) {}})
			o.Start(p.now)
			if o.direct {
				direct++
			}
		}
		if direct != mostTiny {
			t.Errorf("in %d groups, %d of %d went direct", groups, direct, count)
		}
	}
}
