package catchup

import (
	"slices"

	"github.com/braid-net/braid/internal/host/transfer"
)

// A host that is left out is asked for its state, which it then serves with no seat, until the members commit without it.
// So does one that has just fetched the latest state: its caller may never load that. See commit/elastic/reports.go.

// BeginReserve is for a host that has just been excluded, as a member or when it was about to be one.
func (r *Replica) BeginReserve(wasMember bool) {
	switch {
	case !wasMember && r.reserve != nil && r.reserve.commits == r.ledger.Commits():
	case r.ledger.InReserve() && !r.Behind() && r.applied == r.ledger.Commits():
		r.reserve = &archive{commits: r.applied, blobs: map[transfer.Name]*transfer.Blob{}}
	default:
		r.DropReserve()
	}
}

// BeginLateReserve is for one that was only late, and has had to give up its step.
func (r *Replica) BeginLateReserve() {
	r.ledger.KeepReserve()
	r.BeginReserve(true)
}

// CloseReserve is for a caller that is about to load another state. It must have shared all of its own by now.
func (r *Replica) CloseReserve(groups []uint32) {
	if r.reserve == nil || slices.ContainsFunc(groups, r.StateWanted) {
		r.DropReserve()
	} else {
		r.reserve.closed = true
	}
}

// keepFetched makes a reserve of states that have just come, unless the members have committed more.
func (r *Replica) keepFetched(c *fetch) {
	if c.commits != r.ledger.Commits() {
		return
	}
	r.reserve = &archive{commits: c.commits, blobs: map[transfer.Name]*transfer.Blob{}, closed: true}
	for i, group := range c.groups {
		r.reserve.blobs[r.nameAfter(c.commits, blobState, group)] = c.state[i].Blob()
	}
	r.ledger.KeepReserve()
}

// scarce reports whether no member has the whole state.
func (r *Replica) scarce() bool { return len(r.ledger.Sources()) > 0 }

// reserved returns a blob of this host's reserve, if the job may have no other copy of it.
func (r *Replica) reserved(name transfer.Name) *transfer.Blob {
	if r.reserve == nil || !r.scarce() {
		return nil
	}
	return r.reserve.blobs[name]
}

func (r *Replica) followReserve() {
	if !r.ledger.InReserve() {
		r.DropReserve()
	}
}

// DropReserve gives it up.
func (r *Replica) DropReserve() {
	r.reserve = nil
	r.ledger.DropReserve()
}
