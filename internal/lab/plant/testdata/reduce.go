package reduce

import (
	"slices"

	"github.com/braid-net/braid/internal/lab/plant"
)

// plantStale is the planted bug that takes an earlier attempt's chunk for this one's.
func (o *Op) plantStale(m *Message) {
	if j := o.attempt.job; plant.On(plant.StaleChunk) && m.slice == 0 {
		key := [3]uint32{m.Group, m.Index, uint32(m.from)}
		if j.stale == nil {
			j.stale = make(map[[3]uint32]Message)
		}
		m.Body = slices.Clone(m.Body)
		old := j.stale[key]
		j.stale[key] = *m
		if old.spec == m.spec {
			m.Body = old.Body
		}
	}
}

// plantAtSibling has the planted bugs of a host that adds for another.
func (t *Task) plantAtSibling() {
	switch s := &t.sum; {
	case plant.On(plant.SiblingDrops):
		s.Partials = s.Partials[1:]
		s.OwnAt = min(s.OwnAt, len(s.Partials))
	case plant.On(plant.SiblingDoubles):
		s.Partials = append(s.Partials, s.Partials[0])
	case plant.On(plant.SiblingBitFlip):
		s.Own[0] ^= 1
	}
}
