package panel

// Note is what a relay remembers of the commits that its site's delegate has found in one view. It is kept only in memory,
// so steps wait for no disk, and an old disk cannot bring back an old one. It says nothing of the relay's earlier lives.
type Note struct {
	View   uint64
	Count  uint64 // of the run's commits, with the last that it found; zero if it has found none
	Sealed bool   // the count never rises again, so the delegate can act on no other commit in this view

	Signature [16]byte // the hosts' own, of the count
}

// Merge takes in a note that a host has sent.
func (n *Note) Merge(other Note) {
	switch {
	case other.View > n.View:
		*n = other
	case other.View == n.View && !n.Sealed:
		if other.Count > n.Count {
			*n = other
		}
		n.Sealed = other.Sealed
	}
}

// note takes in a question's, of a run that has just been remembered, and returns the relay's own.
func (d *Desk) note(q Question) Note {
	if q.Note.View == 0 {
		return Note{}
	}
	s := d.recent[0][q.Run]
	s.note.Merge(q.Note)
	d.recent[0][q.Run] = s
	return s.note
}
