package collective

import (
	"slices"

	"github.com/braid-net/braid/internal/host/transfer"
)

// A host that is left out is asked for its state, which it then serves with no seat: see commit/reserve.go.

// beginReserve is for a host that has just been excluded.
func (e *Elastic) beginReserve(was membership) {
	switch {
	case !was.member:
	case e.current && e.applied == e.ledger.Commits():
		e.reserve = &archive{commits: e.applied, blobs: map[transfer.Name]*transfer.Blob{}}
	default:
		e.dropReserve()
	}
}

// closeReserve is for a caller that is about to load another state. It must have shared all of its own by now.
func (e *Elastic) closeReserve(groups []uint32) {
	if e.reserve == nil || slices.ContainsFunc(groups, e.StateWanted) {
		e.dropReserve()
	} else {
		e.reserve.closed = true
	}
}

func (e *Elastic) followReserve() {
	if !e.ledger.InReserve() {
		e.dropReserve()
	}
}

func (e *Elastic) dropReserve() {
	e.reserve = nil
	e.ledger.DropReserve()
}
