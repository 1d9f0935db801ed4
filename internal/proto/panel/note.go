package panel

import "math"

// Note is what a relay remembers of the commits that delegates have found in one view. It is kept only in memory,
// so steps wait for no disk, and an old disk cannot bring back an old one. It says nothing of the relay's earlier lives.
type Note struct {
	View   uint64
	Count  uint64 // of the run's commits, with the last that was found; zero if none was
	Sealed bool   // the count never rises again, so this relay vouches for no other commit in this view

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

// mostNotes is how many unfinished runs a relay keeps notes of, in some 20 MB.
const mostNotes = 1 << 18

// notebook has a relay's. It drops none of an unfinished run, since a reader would take that to mean that nothing was committed.
type notebook struct {
	notes map[RunID]Note
	full  bool // it may have passed over some run, and so begins no more
}

// take adds a question's note, and returns the relay's own. That is the zero value if it keeps none, and of no real view if the run is over.
func (b *notebook) take(q Question, standing Standing) Note {
	note, kept := b.notes[q.Run]
	b.full = b.full || len(b.notes) >= mostNotes
	if standing.Finished() {
		delete(b.notes, q.Run)
	}
	switch {
	case q.Note.View == 0:
		return Note{}
	case standing.Finished():
		return Note{View: math.MaxUint64}
	case !kept && b.full:
		return Note{}
	}
	note.Merge(q.Note)
	b.notes[q.Run] = note
	return note
}
