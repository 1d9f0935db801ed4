package panel

import (
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/wire"
)

// MostWills is how many a relay shows in its row, of the latest. It keeps the rest in its archive, for those who ask.
const MostWills = 32 * mesh.MaxWills

// WillRange is some of an archive, which is in the order of commits and then of seals. The zero value is none.
// A host's own will counts as many commits as it knows of, or one more.
type WillRange struct {
	Commits, Seal uint64 // it begins after these
	MostCommits   uint64
}

func willKey(commits, seal uint64) string { return string(wire.AppendU64s(nil, commits, seal)) }

// ArchiveWill saves one that is no longer shown.
func (d *Desk) ArchiveWill(w mesh.Will) {
	d.add(&chore{vital: true, run: func(_ *Acceptor, x index) { x.archive([]mesh.Will{w}) }})
}

func (x index) archive(wills []mesh.Will) {
	for _, w := range wills {
		if key := keyOldWill + willKey(w.Commits, w.Seal); x.tx.Get(key) == nil {
			x.tx.Put(key, wire.AppendStored(nil, wire.Format3, w))
		}
	}
}

// archived returns the first MostWills in a range.
func (x index) archived(r WillRange) (wills []mesh.Will) {
	if r == (WillRange{}) {
		return nil
	}
	for _, value := range x.tx.Scan(keyOldWill, willKey(r.Commits, r.Seal)) {
		w := stored[mesh.Will](x.tx, value)
		if w.Commits > r.MostCommits || len(wills) == MostWills {
			break
		}
		wills = append(wills, w)
	}
	return wills
}

// KeepWills saves wills that a host has left at this relay, if there are any. Then it gives all that the disk has to saved, which may be nil.
func (d *Desk) KeepWills(more []mesh.Will, saved func([]mesh.Will)) {
	var all []mesh.Will
	d.add(&chore{vital: true, run: func(_ *Acceptor, x index) {
		all = setting[[]mesh.Will](x, keyWills)
		if len(more) > 0 {
			all = mesh.Merge(all, more, len(all)+len(more))
			older := max(len(all)-MostWills, 0)
			x.archive(all[:older])
			all = all[older:]
			x.tx.Put(keyWills, wire.AppendStored(nil, wire.Format3, all))
		}
	}, done: func(time.Time) {
		if saved != nil {
			saved(all)
		}
	}})
}
