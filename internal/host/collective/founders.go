package collective

import (
	"bytes"
	"slices"
	"time"

	"github.com/braid-net/braid/internal/host/transfer"
	"github.com/braid-net/braid/internal/proto/mesh"
)

// founders compares the states with which an elastic job's first members began. Callers share a state only
// after a step, so these are the states after the first commit. Each host serves their hashes, and fetches its peers'.
// No step waits for that, so a peer that shares nothing, or is late or lost, holds nobody up.
type founders struct {
	hashes  map[uint32]*transfer.Blob // by group
	pending []comparison
	differ  mesh.SiteSet
	skipped bool
}

// comparison is that of one group's state with one other site's.
type comparison struct {
	site   mesh.Site
	own    []byte
	theirs *transfer.Download
}

// FirstStateWanted reports whether a group's present state should be given to CompareFirstState.
func (e *Elastic) FirstStateWanted(group uint32) bool {
	return !e.founders.skipped && e.applied == 1 && e.seen.member && e.current && e.Members().Len() > 1 && e.founders.hashes[group] == nil
}

// CompareFirstState begins to compare the hash of a group's state with the other members', if that is wanted.
func (e *Elastic) CompareFirstState(now time.Time, group uint32, hash []byte) {
	if !e.FirstStateWanted(group) {
		return
	}
	f, engine := &e.founders, e.job.engine
	if f.hashes == nil {
		f.hashes = map[uint32]*transfer.Blob{}
	}
	f.hashes[group] = transfer.NewBlob(hash)
	for _, seat := range e.Seats() {
		peer := seat.Hosts[int(group)%len(seat.Hosts)]
		peers := func() []mesh.Host {
			if engine.job(e.job.id) != e.job || !e.Members().Has(peer.Site) || !engine.knows(peer) {
				return nil // which ends the download
			}
			return []mesh.Host{peer}
		}
		if peer.Site != engine.transport.Self().Site {
			theirs := engine.transfers.Get(now, e.blobName(blobFirstHash, group), transfer.Request{Peers: peers, Urgent: true, Ended: e.job.Notify})
			f.pending = append(f.pending, comparison{peer.Site, hash, theirs})
		}
	}
}

// UnlikeFounders returns the sites whose first state is known to differ from this host's.
func (e *Elastic) UnlikeFounders() mesh.SiteSet {
	f := &e.founders
	f.pending = slices.DeleteFunc(f.pending, func(c comparison) bool {
		done, err := c.theirs.Result()
		if done && err == nil && !bytes.Equal(c.theirs.Take(), c.own) {
			f.differ = f.differ.With(c.site)
		}
		return done
	})
	return f.differ
}

func (e *Elastic) findFirstHash(name transfer.Name) (blob *transfer.Blob, coming bool) {
	if name != e.nameAfter(1, blobFirstHash, name.Group) {
		return nil, false
	}
	return e.founders.hashes[name.Group], e.applied <= 1 && e.seen.member
}

// SkipFounderCheck makes FirstStateWanted false for good.
func (e *Elastic) SkipFounderCheck() { e.founders.skipped = true }
