package peers

import (
	"cmp"
	"time"

	"github.com/braid-net/braid/internal/proto/access"
	"github.com/braid-net/braid/internal/proto/wire"
)

// birthTime is how long a process may wait for its first bulletin, and still be dated by it.
const birthTime = 2 * access.IdlePeriod

// birth dates a process by the first bulletin that it heard. It never changes, so all peers put two
// processes of a host in the same order, whatever their delays and whatever the clocks have done since.
type birth struct {
	wire.Serial               // zero if it is not known
	waited      time.Duration // from its start until then
}

// birth returns none for a process that was long out of touch at first: a later one may have heard an earlier bulletin.
//
// Time that it has missed since it asked for bulletins does not count. If that was a pause, the first has waited on the connection,
// and if it was a leap of its clock, no time has passed.
func (d *Directory) birth() birth {
	waited := d.access.FirstAt.Sub(d.born)
	if asked := d.access.FirstAsked; waited > birthTime && !asked.IsZero() {
		waited = max(asked.Sub(d.born), d.awakeAtFirst)
	}
	waited = waited.Truncate(time.Millisecond)
	if d.access.FirstAt.IsZero() || waited > birthTime {
		return birth{}
	}
	return birth{d.access.FirstBulletin, waited}
}

// comparable reports whether one life of one relay has numbered both bulletins.
func (b birth) comparable(other birth) bool { return b.Life != 0 && b.Life == other.Life }

// compare is positive if b is the later.
func (b birth) compare(other birth) int {
	return cmp.Or(cmp.Compare(b.Number, other.Number), cmp.Compare(other.waited, b.waited))
}
