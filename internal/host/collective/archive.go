package collective

import (
	"cmp"
	"encoding/binary"
	"errors"
	"maps"
	"slices"

	"github.com/braid-net/braid/internal/host/reduce"
	"github.com/braid-net/braid/internal/host/transfer"
	"github.com/braid-net/braid/internal/proto/wire"
)

// A host keeps results for a site that is catching up until they are resultsPerState
// times its state, or leastResults if that is more. A site that has fallen further
// behind does better to fetch a newer state, and is told if that happens maxOverruns times in a row.
const (
	resultsPerState = 4
	leastResults    = 1 << 30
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

func (e *Elastic) blobName(kind uint8, group uint32) transfer.Name {
	return e.nameAfter(e.applied, kind, group)
}

// nameAfter names the founding too: another of the same name counts the same commits.
func (e *Elastic) nameAfter(commits uint64, kind uint8, group uint32) transfer.Name {
	return transfer.Name{Job: e.job.id, Kind: kind, Number: commits, Group: group, Index: uint32(e.Founding())}
}

// StateWanted reports whether a site is waiting for a group's state as it is now.
func (e *Elastic) StateWanted(group uint32) bool {
	a := cmp.Or(e.archive, e.reserve)
	return a != nil && !a.closed && a.commits == e.applied && a.blobs[e.blobName(blobState, group)] == nil
}

// Returning reports whether the members keep a state, or results, for some site.
func (e *Elastic) Returning() bool {
	_, wanted := e.ledger.Kept()
	return wanted || e.owing || e.owes()
}

// ShareState keeps a group's state, as it is after so many commits, if it is wanted.
func (e *Elastic) ShareState(group uint32, commits uint64, state *transfer.Blob) {
	if commits == e.applied && e.StateWanted(group) {
		a := cmp.Or(e.archive, e.reserve)
		a.blobs[e.blobName(blobState, group)] = state
		a.bytes.state += state.Size()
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

// copyResults has the workers copy a step's results, if a site will need them. That is done before the
// vote, since by the time of the commit the caller may have been told of a doubt, and have its buffers back.
func (s *Step) copyResults() {
	e := s.job.elastic
	if e == nil || s.copies != nil || ((e.archive == nil || e.archive.overrun) && !e.owes()) {
		return
	}
	s.copies = map[uint32]*transfer.Copy{}
	for _, group := range slices.Sorted(maps.Keys(s.groups)) {
		ops := s.groups[group]
		c := transfer.NewCopy(resultSegments(s, ops))
		s.copies[group] = c
		for first := 0; first < c.Pieces(); first += reduce.ReviewBatch {
			ops[0].run.Read(func() {
				for i := first; i < min(first+reduce.ReviewBatch, c.Pieces()); i++ {
					c.Fill(i)
				}
			})
		}
	}
}

// keepResults keeps the copies of a step that has just committed.
func (e *Elastic) keepResults(s *Step) {
	if s.copies == nil { // it voted before it knew that they were wanted
		return
	}
	blobs := map[uint32]*transfer.Blob{}
	for group, c := range s.copies {
		blobs[group] = c.Blob()
	}
	results := newOwedStep(s, e.applied, blobs)
	if e.owes() {
		e.arrears.add(results, e.job.engine.leastResults)
	}
	a := e.archive
	if commits, wanted := e.ledger.Kept(); !wanted || a == nil || a.commits != commits || a.overrun {
		return
	}
	for group, blob := range results.blobs {
		a.blobs[e.blobName(blobResults, group)] = blob
	}
	a.bytes.results += results.bytes
	if a.bytes.results > max(e.job.engine.leastResults, resultsPerState*a.bytes.state) {
		a.overrun = true
		maps.DeleteFunc(a.blobs, func(name transfer.Name, _ *transfer.Blob) bool { return name.Kind == blobResults })
	}
}

// find is the job's part of the engine's transfer.Store.
func (e *Elastic) find(name transfer.Name) (blob *transfer.Blob, coming bool) {
	if r := e.reserve; r != nil && name == e.nameAfter(r.commits, blobState, name.Group) {
		return r.blobs[name], !r.closed
	}
	if name.Kind == blobResults && name.Index == uint32(e.Founding()) {
		blob = e.arrears.find(name.Number, name.Group)
	}
	if a := e.archive; a != nil && blob == nil {
		blob = a.blobs[name]
		if blob == nil && name.Kind == blobResults {
			name.Group = anyGroup
			blob = a.blobs[name]
		}
		if a.overrun && name.Kind == blobResults && name.Index == uint32(e.Founding()) {
			blob = overrunResults
		}
	}
	// The asker may have heard of a commit, or of the wish for a state, before this host or its caller.
	coming = e.applied < name.Number || (name.Kind == blobState && e.applied == name.Number)
	return blob, coming && e.seen.member && e.current && name.Index == uint32(e.Founding())
}

// A group's results in a step are the step's number, members and labels, and then for each
// operation a hash of what was asked, and the size and bytes of what came of it.

func stepHead(s *Step) []byte {
	return wire.Append(binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(nil, s.number), uint32(s.members)), wire.Oldest, s.labels)
}

func resultSegments(s *Step, ops []*Op) [][]byte {
	segments := [][]byte{stepHead(s)}
	for _, o := range ops {
		segments = append(segments, wire.AppendU64s(nil, o.asked.Hash(), uint64(len(o.dst))), o.dst)
	}
	return segments
}
