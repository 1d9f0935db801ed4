package collective

import (
	"slices"

	"github.com/braid-net/braid/internal/host/transfer"
)

// A host that is left out is asked for its state, which it then serves with no seat: see commit/reserve.go.

// beginReserve is for a host that has just been excluded, as a member or when it was about to be one.
func (e *Elastic) beginReserve(was membership) {
	switch {
	case !was.member && e.reserve != nil && e.reserve.commits == e.ledger.Commits():
	case e.ledger.InReserve() && !e.Behind() && e.applied == e.ledger.Commits():
		e.reserve = &archive{commits: e.applied, blobs: map[transfer.Name]*transfer.Blob{}}
	default:
		e.dropReserve()
	}
}

// beginLateReserve is for one that was only late, and has had to give up its step.
func (e *Elastic) beginLateReserve() {
	e.ledger.KeepReserve()
	e.beginReserve(membership{member: true})
}

// closeReserve is for a caller that is about to load another state. It must have shared all of its own by now.
func (e *Elastic) closeReserve(groups []uint32) {
	if e.reserve == nil || slices.ContainsFunc(groups, e.StateWanted) {
		e.dropReserve()
	} else {
		e.reserve.closed = true
	}
}

// reserved returns a blob of this host's reserve, if the job may have no other copy of it.
func (e *Elastic) reserved(name transfer.Name) *transfer.Blob {
	if e.reserve == nil || !e.ledger.Orphaned() {
		return nil
	}
	return e.reserve.blobs[name]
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
