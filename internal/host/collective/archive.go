package collective

import (
	"encoding/binary"
	"maps"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/braid-net/braid/internal/host/transport"
	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/wire"
)

const (
	// A host keeps results for a site that is catching up until they are resultsPerState
	// times its state, or leastResults if that is more. A site that has fallen further
	// behind does better to fetch a newer state, and may be too slow ever to catch up.
	resultsPerState = 4
	leastResults    = 1 << 30
	// maxUploads bounds the pieces that wait to be sent. They are not copies.
	maxUploads = 8192
)

// Blob is bytes that will not change, and their hash.
type Blob struct {
	data []byte
	hash xxh3.Uint128
}

// NewBlob keeps data. It reads all of it, so call it with no lock held.
func NewBlob(data []byte) Blob { return Blob{data, xxh3.Hash128(data)} }

// blobName names one group's state after so many commits, or its results in the last of them.
type blobName struct {
	state   bool
	commits uint64
	group   uint32
}

// archive is what a member keeps while a site is catching up: the state as it was
// after some commit, and the results of every commit since.
type archive struct {
	active  bool
	commits uint64 // of the state
	blobs   map[blobName]Blob
	steps   map[uint64][]byte // by commits: the head of each group's results
	bytes   struct{ state, results int }
	full    bool // it has outgrown its bound, and holds nothing
	uploads map[uploadName]*upload
}

// upload is a piece of a blob, until it is acknowledged.
type upload struct {
	transport.Message
	archive *archive
	name    uploadName
}

type uploadName struct {
	to    mesh.Host
	blob  blobName
	piece int
}

// StateWanted reports whether a site is waiting for a group's state as it is now.
func (e *Elastic) StateWanted(group uint32) bool {
	a := &e.archive
	_, shared := a.blobs[blobName{true, e.applied, group}]
	return a.active && !a.full && e.current && a.commits == e.applied && !shared
}

// ShareState keeps a group's state, as it is after so many commits, if it is wanted.
func (e *Elastic) ShareState(group uint32, commits uint64, state Blob) {
	if commits == e.applied && e.StateWanted(group) {
		e.archive.blobs[blobName{true, commits, group}] = state
		e.archive.bytes.state += len(state.data)
	}
}

// follow makes the archive keep what the members have decided to.
func (a *archive) follow(e *Elastic) {
	commits, wanted := e.ledger.Kept()
	switch {
	case !wanted || !e.seen.member:
		a.clear(e)
	case !a.active || (a.full && commits != a.commits):
		*a = archive{active: true, commits: commits, blobs: map[blobName]Blob{}, steps: map[uint64][]byte{}, uploads: map[uploadName]*upload{}}
	case commits != a.commits:
		a.commits = commits
		a.drop(func(name blobName) bool { return name.state })
	}
}

func (a *archive) clear(e *Elastic) {
	for _, u := range a.uploads {
		e.job.engine.transport.Cancel(&u.Message)
	}
	*a = archive{}
}

func (a *archive) drop(match func(blobName) bool) {
	for name, blob := range a.blobs {
		switch {
		case !match(name):
			continue
		case name.state:
			a.bytes.state -= len(blob.data)
		default:
			a.bytes.results -= len(blob.data)
		}
		delete(a.blobs, name)
	}
}

// add copies the results of a step that has just committed.
func (a *archive) add(e *Elastic, s *Step) {
	if _, wanted := e.ledger.Kept(); !wanted || !a.active || a.full {
		return
	}
	// Every member has voted, so none needs the results that led up to the state.
	a.drop(func(name blobName) bool { return !name.state && name.commits <= a.commits })
	maps.DeleteFunc(a.steps, func(commits uint64, _ []byte) bool { return commits <= a.commits })

	head := appendStepHead(nil, s)
	a.steps[e.applied] = head
	a.bytes.results += len(head)
	for group, ops := range s.groups {
		blob := NewBlob(encodeResults(head, ops))
		a.blobs[blobName{false, e.applied, group}] = blob
		a.bytes.results += len(blob.data)
	}
	if a.bytes.results > max(leastResults, resultsPerState*a.bytes.state) {
		commits := a.commits
		a.clear(e)
		a.active, a.full, a.commits = true, true, commits
	}
}

func (a *archive) find(name blobName) (Blob, bool) {
	blob, ok := a.blobs[name]
	if head := a.steps[name.commits]; !ok && !name.state && head != nil {
		return NewBlob(head), true // the group had no operations
	}
	return blob, ok
}

// expects reports whether this host may yet have a blob that it lacks.
func (e *Elastic) expects(name blobName) bool {
	// Two members that are both still replaying must not wait for each other.
	if !e.seen.member || !e.current || e.applied < e.ledger.Commits() {
		return false
	}
	return e.applied < name.commits || (name.state && e.applied == name.commits)
}

// answer describes a blob, or sends some of its pieces.
func (e *Elastic) answer(now time.Time, to mesh.Host, ask transfer) {
	a, t := &e.archive, e.job.engine.transport
	reply := transfer{job: ask.job, name: ask.name}
	blob, ok := a.find(ask.name)
	if !ok {
		if !e.expects(ask.name) {
			reply.kind = transferLack
			t.Post(now, to, transport.TypeTransfer, reply.appendHead(nil, t.Protocol(to)), nil)
		}
		return
	}
	reply.kind, reply.digest = transferHave, blobDigest{len(blob.data), blob.hash}
	if ask.count == 0 {
		t.Post(now, to, transport.TypeTransfer, reply.appendHead(nil, t.Protocol(to)), nil)
	}
	reply.kind = transferPiece
	for i := ask.first; i < min(ask.first+ask.count, reply.digest.pieces()) && len(a.uploads) < maxUploads; i++ {
		reply.first = i
		u := &upload{archive: a, name: uploadName{to, ask.name, i}}
		if a.uploads[u.name] != nil {
			continue // it is late because the way is crowded, and a second copy would make that worse
		}
		// Bulk traffic takes the planned paths, and yields to the steps' chunks.
		u.Message = transport.Message{To: to, Type: transport.TypeTransfer, Class: wire.Bulk, Mode: transport.Planned,
			Head: reply.appendHead(nil, t.Protocol(to)), Body: pieceOf(blob.data, i), Owner: u}
		a.uploads[u.name] = u
		t.Send(now, &u.Message)
	}
}

// forget stops sending to a host that has restarted.
func (a *archive) forget(e *Elastic, h mesh.Host) {
	for _, u := range a.uploads {
		if u.To == h {
			e.job.engine.transport.Cancel(&u.Message)
			delete(a.uploads, u.name)
		}
	}
}

// Sending implements transport.Owner.
func (*upload) Sending(time.Time) {}

// Acked implements transport.Owner.
func (u *upload) Acked(time.Time) {
	if u.archive.uploads[u.name] == u {
		delete(u.archive.uploads, u.name)
	}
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
