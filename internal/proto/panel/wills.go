package panel

import (
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/wire"
)

// MostWills is how many a relay keeps, of the latest.
const MostWills = 32 * mesh.MaxWills

// KeepWills saves wills that a host has left at this relay, if there are any. Then it gives all that the disk has to saved, which may be nil.
func (d *Desk) KeepWills(more []mesh.Will, saved func([]mesh.Will)) {
	var all []mesh.Will
	d.add(&chore{vital: true, run: func(_ *Acceptor, x index) {
		all = setting[[]mesh.Will](x, keyWills)
		if len(more) > 0 {
			all = mesh.Merge(all, more, len(all)+len(more))
			all = all[max(len(all)-MostWills, 0):]
			x.tx.Put(keyWills, wire.Append(nil, wire.Newest, all))
		}
	}, done: func(time.Time) {
		if saved != nil {
			saved(all)
		}
	}})
}
