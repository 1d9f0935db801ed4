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
