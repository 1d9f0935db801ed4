package collective

import (
	"time"

	"github.com/braid-net/braid/internal/host/catchup"
	"github.com/braid-net/braid/internal/host/reduce"
	"github.com/braid-net/braid/internal/host/transfer"
	"github.com/braid-net/braid/internal/proto/mesh"
)

// Fetch asks a group's other members for the result of one of its operations in
// the last committed step. It borrows dst until it is done or cancelled. For a dealt group, Recall must have succeeded.
func (j *Job) Fetch(now time.Time, group, index uint32, dst []byte) *transfer.Download {
	step, ok := j.ledger.LastCommit()
	var peers []mesh.Host
	then := j.placement
	if ok && j.IsDealt(group) {
		then = j.dealing.last().placement
	}
	for rank := range j.sites {
		if h := then.Host(group, rank); ok && h != j.engine.transport.Self() {
			peers = append(peers, h)
		}
	}
	if dst == nil {
		dst = []byte{} // nil would take a result of any size
	}
	name := transfer.Name{Job: j.id, Kind: catchup.BlobResult, Number: step, Group: group, Index: index}
	// The next step waits for this host, so to give way to it would only delay it.
	return j.engine.transfers.Get(now, name, transfer.Request{Peers: func() []mesh.Host { return peers }, Dst: dst, Urgent: true, Ended: j.Notify})
}

// Transfers returns the service that fetches blobs, which also sends objects.
func (e *Engine) Transfers() *transfer.Service { return e.transfers }

// find is the engine's transfer.Store.
func (e *Engine) find(asker mesh.Host, name transfer.Name) (blob *transfer.Blob, coming bool) {
	j := e.job(name.Job)
	switch {
	case j == nil:
		return nil, false
	case j.elastic != nil && name.Kind == catchup.BlobFirstHash:
		return j.elastic.Founders.Find(name, j.step != nil && j.step.sealed)
	case j.elastic != nil:
		return j.elastic.Replica.Find(name)
	case j.step != nil && j.step.number == name.Number: // the asker has heard of the commit first
		return nil, true
	// Only the last commit's buffers may be read. Earlier ones have been given back, and may have been unmapped.
	case j.last == nil || j.last.number != name.Number || !j.has(asker):
		return nil, false
	case name.Kind == catchup.BlobDeals && j.dealing != nil:
		return transfer.NewBlob(j.dealing.encode(j.last.layout)), false
	case name.Kind != catchup.BlobResult:
		return nil, false
	}
	o := j.last.op(reduce.Name{Group: name.Group, Index: name.Index})
	if o == nil || !o.asked.Shared() {
		return nil, false
	}
	if o.blob == nil {
		o.blob = transfer.BlobOf(o.dst, o.pieces)
	}
	return o.blob, false
}
