package udp

import "github.com/braid-net/braid/internal/proto/mesh"

// Tally counts what has reached a lane's receiver. It is only for operators.
type Tally struct{ Taken, Damaged, Repeated, Reordered uint64 }

// Tally returns the counts of a lane that Add admitted; zero once it is removed.
func (s *Server) Tally(id uint32) Tally {
	s.mu.RLock()
	lane := s.lanes[id]
	s.mu.RUnlock()
	if lane == nil {
		return Tally{}
	}
	lane.mu.Lock()
	defer lane.mu.Unlock()
	return lane.receiver.tally
}

// Since says what the link has done to packets since an earlier tally. Any
// damage is news; every network repeats and reorders a few.
func (t Tally) Since(earlier Tally) (m mesh.Defects) {
	often := func(n uint64) bool { return n >= 5 && n*100 >= t.Taken-earlier.Taken }
	if t.Damaged > earlier.Damaged {
		m |= mesh.Damaged
	}
	if often(t.Repeated - earlier.Repeated) {
		m |= mesh.Repeated
	}
	if often(t.Reordered - earlier.Reordered) {
		m |= mesh.Reordered
	}
	return m
}

// Watch follows the tallies of one lane, taken a second apart.
type Watch struct {
	last      Tally
	reordered int // tallies with reordering, since the last that had packets enough and none
}

// When a route gets shorter, or a sick relay recovers, the packets on their way are overtaken once. That can fall into
// two tallies, and is no defect of the link.
const lastingTallies, packetsEnough = 3, 100

// Defects says what the link has done to packets since the last call.
func (w *Watch) Defects(t Tally) mesh.Defects {
	defects := t.Since(w.last)
	if defects&mesh.Reordered != 0 {
		w.reordered++
	} else if t.Taken-w.last.Taken >= packetsEnough {
		w.reordered = 0
	}
	w.last = t
	if w.reordered < lastingTallies {
		defects &^= mesh.Reordered
	}
	return defects
}
