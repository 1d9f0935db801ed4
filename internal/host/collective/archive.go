package collective

import (
	"encoding/binary"

	"github.com/zeebo/xxh3"

	"github.com/braid-net/braid/internal/host/transfer"
)

// A host keeps results for a site that is catching up until they are resultsPerState
// times its state, or leastResults if that is more. A site that has fallen further
// behind does better to fetch a newer state, and may be too slow ever to catch up.
const (
	resultsPerState = 4
	leastResults    = 1 << 30
)

// archive is what a member keeps while a site is catching up: the state as it was
// after some commit, and the results of every commit since.
type archive struct {
	commits uint64                           // of the state
	blobs   map[transfer.Name]*transfer.Blob // nil once it has outgrown its bound
	bytes   struct{ state, results int }
}

// anyGroup names the results of a group that had no operations in a step.
const anyGroup = 1<<32 - 1

func (e *Elastic) blobName(kind uint8, group uint32) transfer.Name {
	return transfer.Name{Job: e.job.id, Kind: kind, Number: e.applied, Group: group}
}

// StateWanted reports whether a site is waiting for a group's state as it is now.
func (e *Elastic) StateWanted(group uint32) bool {
	a := e.archive
	return a != nil && a.blobs != nil && a.commits == e.applied && a.blobs[e.blobName(blobState, group)] == nil
}

// Returning reports whether the members keep a state for some site.
func (e *Elastic) Returning() bool {
	_, wanted := e.ledger.Kept()
	return wanted
}

// ShareState keeps a group's state, as it is after so many commits, if it is wanted.
func (e *Elastic) ShareState(group uint32, commits uint64, state *transfer.Blob) {
	if commits == e.applied && e.StateWanted(group) {
		e.archive.blobs[e.blobName(blobState, group)] = state
		e.archive.bytes.state += state.Size()
	}
}

// followKept makes the archive keep what the members have decided to.
func (e *Elastic) followKept() {
	switch commits, wanted := e.ledger.Kept(); {
	case !wanted || !e.seen.member || !e.current:
		e.archive = nil
	case e.archive == nil || e.archive.commits != commits:
		e.archive = &archive{commits: commits, blobs: map[transfer.Name]*transfer.Blob{}}
	}
}

// keepResults copies those of a step that has just committed.
func (e *Elastic) keepResults(s *Step) {
	a := e.archive
	if commits, wanted := e.ledger.Kept(); !wanted || a == nil || a.commits != commits || a.blobs == nil {
		return
	}
	head := appendStepHead(nil, s)
	keep := func(group uint32, ops []*Op) {
		const overhead = 256 // of a blob, so that the bound holds for steps of nothing too
		blob := transfer.NewBlob(encodeResults(head, ops))
		a.blobs[e.blobName(blobResults, group)] = blob
		a.bytes.results += blob.Size() + overhead
	}
	keep(anyGroup, nil)
	for group, ops := range s.groups {
		keep(group, ops)
	}
	if a.bytes.results > max(leastResults, resultsPerState*a.bytes.state) {
		a.blobs = nil
	}
}

// find is the job's part of the engine's transfer.Store.
func (e *Elastic) find(name transfer.Name) (blob *transfer.Blob, coming bool) {
	if a := e.archive; a != nil {
		blob = a.blobs[name]
		if blob == nil && name.Kind == blobResults {
			name.Group = anyGroup
			blob = a.blobs[name]
		}
	}
	// The asker may have heard of a commit, or of the wish for a state, before this host or its caller.
	coming = e.applied < name.Number || (name.Kind == blobState && e.applied == name.Number)
	return blob, coming && e.seen.member && e.current
}

// A group's results in a step are the step's number and members, and then for each
// operation a hash of what was asked, and the size and bytes of what came of it.

func appendStepHead(b []byte, s *Step) []byte {
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(b, s.number), uint32(s.members))
}

func encodeResults(head []byte, ops []*Op) []byte {
	const perOp = 16
	size := len(head)
	for _, o := range ops {
		size += perOp + len(o.dst)
	}
	b := append(make([]byte, 0, size), head...)
	for _, o := range ops {
		b = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(b, o.asked.hash()), uint64(len(o.dst)))
		b = append(b, o.dst...)
	}
	return b
}

func (s Spec) hash() uint64 { return xxh3.Hash(s.append(nil)) }
