package relay

import (
	"time"

	"github.com/braid-net/braid/internal/proto/fifo"
	"github.com/braid-net/braid/internal/proto/wire"
)

// sidingWeight is how many bytes of a siding go for each of the others, when both wait. Most paths are then in the siding.
const sidingWeight = 3

// siding holds a party's patient chunks (wire.Patient). They take turns with the others, and so lengthen no queue
// but their own. Their sources have paces, which keep that to a few seconds.
type siding struct {
	queue fifo.Queue[entry]
	ahead int // bytes that it has sent beyond its share
}

// patient reports whether a chunk belongs in a siding. One from this site's hosts is held back by credit instead.
func patient(f *wire.Frame) bool { return f.Has(wire.Patient) && f.Hop() > 0 }

func (o *Outlet) pushAside(now time.Time, p *party, f *wire.Frame) {
	p.siding.queue.Push(entry{frame: f, since: now})
	o.asideMemory += cap(f.B)
	o.fw.stats.Queued += len(f.B)
	o.fw.tickBy(now.Add(busyTick))
	o.wake()
}

func (o *Outlet) popAside(now time.Time, p *party) *wire.Frame {
	e := p.siding.queue.Pop()
	o.asideMemory -= cap(e.frame.B)
	o.fw.stats.Queued -= len(e.frame.B)
	return e.leave(now)
}

// take returns the next chunk of a party that is waiting.
func (o *Outlet) take(now time.Time, p *party) *wire.Frame {
	s := &p.siding
	if s.queue.Len() > 0 && (s.ahead <= 0 || p.queue.Len() == 0) {
		f := o.popAside(now, p)
		s.ahead = min(s.ahead, 0) + len(f.B)
		return f
	}
	f := o.pop(now, p)
	s.ahead = max(s.ahead, 0) - sidingWeight*len(f.B)
	return f
}

func (o *Outlet) tickSiding(now time.Time, p *party) {
	for q := &p.siding.queue; q.Len() > 0 && now.Sub(q.At(0).since) > wire.Patience; {
		o.fw.drop(now, o.popAside(now, p), Congested)
	}
}
