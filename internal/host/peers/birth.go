package peers

import (
	"cmp"
	"time"

	"github.com/braid-net/braid/internal/proto/access"
)

// birthTime is how long a process may wait for its first bulletin, and still be dated by it.
const birthTime = 2 * access.IdlePeriod

// bulletinDelay is how much longer one bulletin may take to arrive than another, on a sound network.
const bulletinDelay = 10 * time.Millisecond

// birth dates a process by the first bulletin that it heard. It never changes, so all peers put two
// processes of a host in the same order, whatever their delays and whatever the clocks have done since.
type birth struct {
	lead          uint64        // the life that wrote it; zero if it is not known
	number, clock uint32        // the low bits of its number, and of its clock in milliseconds
	waited        time.Duration // from its start until then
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
	first := d.access.FirstBulletin
	return birth{first.Life, uint32(first.Number), uint32(d.access.FirstClock.Milliseconds()), waited}
}

// comparable reports whether one life of one relay has numbered both bulletins.
func (b birth) comparable(other birth) bool { return b.lead != 0 && b.lead == other.lead }

// compare is positive if b is the later. The one with the later bulletin is, unless it had been waiting since before the other began.
// The lead's clock may leap, so it is believed only if it has the bulletins in their order.
func (b birth) compare(other birth) int {
	order := cmp.Compare(int32(b.number-other.number), 0)
	apart := time.Duration(int32(b.clock-other.clock)) * time.Millisecond
	if after := apart - b.waited + other.waited; cmp.Compare(apart, 0) == order && time.Duration(order)*after < -bulletinDelay {
		return -order
	}
	return cmp.Or(order, cmp.Compare(other.waited, b.waited))
}
