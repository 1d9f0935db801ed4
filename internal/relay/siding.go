package relay

import (
	"time"

	"github.com/braid-net/braid/internal/proto/fifo"
	"github.com/braid-net/braid/internal/proto/wire"
)

// sidingWeight is how many bytes of a siding go for each of the others, when both wait. Most paths are then in the siding.
const sidingWeight = 3

// siding holds an outlet's patient chunks of one class (wire.Patient). They take turns with the others, and so lengthen no queue
// but their own. Their sources have paces, which keep that to a few seconds.
type siding struct {
	queue fifo.Queue[entry]
	ahead int // bytes that it has sent beyond its share
}

// patient reports whether a frame belongs in a siding. One from this site's hosts is held back by credit instead.
func patient(f *wire.Frame) bool {
	return f.Class() != wire.Control && f.Has(wire.Patient) && f.Hop() > 0
}

func (o *Outlet) pushAside(now time.Time, f *wire.Frame) {
	o.sidings[f.Class()].queue.Push(entry{frame: f, since: now})
	o.asideMemory += cap(f.B)
	o.fw.stats.Queued += len(f.B)
	o.fw.tickBy(now.Add(busyTick))
	o.wake()
}

func (o *Outlet) popAside(now time.Time, class wire.Class) *wire.Frame {
	e := o.sidings[class].queue.Pop()
	o.asideMemory -= cap(e.frame.B)
	o.fw.stats.Queued -= len(e.frame.B)
	e.frame.AddWait(now.Sub(e.since))
	return e.frame
}

// holds reports whether any frame of a class is waiting.
func (o *Outlet) holds(class wire.Class) bool {
	return o.queues[class].Len()+o.sidings[class].queue.Len() > 0
}

// take returns the next of them.
func (o *Outlet) take(now time.Time, class wire.Class) *wire.Frame {
	s := &o.sidings[class]
	if s.queue.Len() > 0 && (s.ahead <= 0 || o.queues[class].Len() == 0) {
		f := o.popAside(now, class)
		s.ahead = min(s.ahead, 0) + len(f.B)
		return f
	}
	f := o.pop(now, class)
	s.ahead = max(s.ahead, 0) - sidingWeight*len(f.B)
	return f
}

func (o *Outlet) tickSiding(now time.Time, class wire.Class) {
	for q := &o.sidings[class].queue; q.Len() > 0 && now.Sub(q.At(0).since) > wire.Patience; {
		o.fw.drop(now, o.popAside(now, class), Congested)
	}
}
