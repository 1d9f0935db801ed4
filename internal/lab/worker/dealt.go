package worker

import (
	"fmt"
	"slices"
	"time"
)

// hold makes some rings this host's, and returns those that are new to it.
// It keeps the buffers of those that it loses, from which peers may yet fetch the last result.
func (t *trainer) hold(rings []int) (added []shard, err error) {
	old := t.shards
	t.shards = nil
	for _, ring := range rings {
		s, known := t.known[ring]
		if !known {
			size := t.sizes[ring]
			s = shard{ring: ring, src: make([]byte, size), dst: [2][]byte{touched(size), touched(size)},
				lead: time.Duration(float64(t.backward) * (1 - float64(ring+1)/float64(len(t.sizes))))}
			s.group, err = t.job.Group(ring)
			if err != nil {
				return nil, fmt.Errorf("open ring %d: %w", ring, err)
			}
			t.known[ring] = s
		}
		t.shards = append(t.shards, s)
		if !slices.ContainsFunc(old, func(had shard) bool { return had.ring == ring }) {
			added = append(added, s)
		}
	}
	return added, nil
}

// followDeal holds the rings that this host has been dealt. It makes the inputs that prepare did not foresee.
func (t *trainer) followDeal(rings []int) error {
	if !t.dealt {
		return nil
	}
	added, err := t.hold(rings)
	for _, s := range added {
		t.gradients.Fill(s.src, s.ring, t.job.Rank())
	}
	return err
}
