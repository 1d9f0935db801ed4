package catchup

import (
	"cmp"
	"errors"
	"maps"

	"github.com/braid-net/braid/internal/host/transfer"
)

// A host keeps results for a site that is catching up until they are resultsPerState
// times its state, or LeastResults if that is more. A site that has fallen further
// behind does better to fetch a newer state, and is told if that happens maxOverruns times in a row.
const (
	resultsPerState = 4
	LeastResults    = 1 << 30
	maxOverruns     = 3
)

// ErrOverrun is for a site that may never catch up.
var ErrOverrun = errors.New("three times in a row, the members committed more results than they keep (1 GiB a host, or four times its state) " +
	"while this site fetched and loaded the state; it needs a faster link, or a faster way to load")

// overrunResults is served in place of those that have been dropped.
var overrunResults = transfer.NewBlob(nil)

// archive is what a member keeps while a site is catching up: the state as it was
// after some commit, and the results of every commit since.
type archive struct {
	commits uint64 // of the state
	blobs   map[transfer.Name]*transfer.Blob
	overrun bool // it has outgrown its bound, and keeps no results
	closed  bool // it is a reserve, and takes no more states
	bytes   struct{ state, results int }
}

// anyGroup names the results of a group that had no operations in a step.
const anyGroup = 1<<32 - 1

// StateWanted reports whether a site is waiting for a group's state as it is now.
func (r *Replica) StateWanted(group uint32) bool {
	a := cmp.Or(r.archive, r.reserve)
	return a != nil && !a.closed && a.commits == r.applied && a.blobs[r.blobName(blobState, group)] == nil
}

// Returning reports whether the members keep a state, or results, for some site.
func (r *Replica) Returning() bool {
	_, wanted := r.ledger.Kept()
	return wanted || r.owing || r.owes()
}

// ShareState keeps a group's state, as it is after so many commits, if it is wanted.
func (r *Replica) ShareState(group uint32, commits uint64, state *transfer.Blob) {
	if commits == r.applied && r.StateWanted(group) {
		a := cmp.Or(r.archive, r.reserve)
		a.blobs[r.blobName(blobState, group)] = state
		a.bytes.state += state.Size()
	}
}

// followKept makes the archive keep what the members have decided to.
func (r *Replica) followKept() {
	switch commits, wanted := r.ledger.Kept(); {
	case !wanted || !r.job.Member() || !r.current:
		r.archive = nil
	case r.archive == nil || r.archive.commits != commits:
		r.archive = &archive{commits: commits, blobs: map[transfer.Name]*transfer.Blob{}}
	}
}

// WantsResults reports whether a site will need those of the open step.
func (r *Replica) WantsResults() bool { return (r.archive != nil && !r.archive.overrun) || r.owes() }

// keepResults keeps the copies of a step that has just committed.
func (r *Replica) keepResults(head Head, copies map[uint32]*transfer.Copy, least int) {
	blobs := map[uint32]*transfer.Blob{}
	for group, c := range copies {
		blobs[group] = c.Blob()
	}
	results := newOwedStep(head, r.applied, blobs)
	if r.owes() {
		r.arrears.add(results, least)
	}
	a := r.archive
	if commits, wanted := r.ledger.Kept(); !wanted || a == nil || a.commits != commits || a.overrun {
		return
	}
	for group, blob := range results.blobs {
		a.blobs[r.blobName(blobResults, group)] = blob
	}
	a.bytes.results += results.bytes
	if a.bytes.results > max(least, resultsPerState*a.bytes.state) {
		a.overrun = true
		maps.DeleteFunc(a.blobs, func(name transfer.Name, _ *transfer.Blob) bool { return name.Kind == blobResults })
	}
}

// Find is a transfer.Store of states and results.
func (r *Replica) Find(name transfer.Name) (blob *transfer.Blob, coming bool) {
	if a := r.reserve; a != nil && name == r.nameAfter(a.commits, blobState, name.Group) {
		return a.blobs[name], !a.closed
	}
	if name.Kind == blobResults && name.Index == uint32(r.Founding()) {
		blob = r.arrears.find(name.Number, name.Group)
	}
	if a := r.archive; a != nil && blob == nil {
		blob = a.blobs[name]
		if blob == nil && name.Kind == blobResults {
			name.Group = anyGroup
			blob = a.blobs[name]
		}
		if a.overrun && name.Kind == blobResults && name.Index == uint32(r.Founding()) {
			blob = overrunResults
		}
	}
	// The asker may have heard of a commit, or of the wish for a state, before this host or its caller.
	coming = r.applied < name.Number || (name.Kind == blobState && r.applied == name.Number)
	return blob, coming && r.job.Member() && r.current && name.Index == uint32(r.Founding())
}
