package rawio

const (
	// A burst ends at burstBytes, which a core's cache holds, or at burstItems.
	burstBytes = 256 << 10
	burstItems = 64
	// A reader is behind once behindAfter bursts in a row have not emptied its socket.
	behindAfter = 4
	// Its bursts then end at behindBytes, so that it takes locks less often.
	behindBytes = 3 * burstBytes
)

// Reader is a Socket, or what reads from one.
type Reader interface{ BeforeWaiting(pause func()) }

// Bursts groups what a reader has read by whether it came together, so that what follows can be done once for all of it.
// No burst is open while the reader waits. It is for one goroutine.
type Bursts struct {
	reader       Reader
	end          func(behind bool)
	pause        func()
	items, bytes int
	unbroken     int
}

// NewBursts has end called after each. A reader that is behind should leave what it can to other goroutines.
func NewBursts(reader Reader, end func(behind bool)) *Bursts {
	b := &Bursts{reader: reader, end: end}
	b.pause = func() {
		b.unbroken = 0
		b.End()
	}
	return b
}

// Open reports whether there is an item whose burst has not ended.
func (b *Bursts) Open() bool { return b.items > 0 }

// Add notes an item that has been read and passed on.
func (b *Bursts) Add(bytes int) {
	b.items, b.bytes = b.items+1, b.bytes+bytes
	if b.bytes >= behindBytes || (b.bytes >= burstBytes && b.unbroken < behindAfter) || b.items == burstItems {
		b.unbroken++
		b.End()
	}
	b.reader.BeforeWaiting(b.pause)
}

// End ends the burst that is open, if any. The reader calls it when it stops.
func (b *Bursts) End() {
	if b.Open() {
		b.items, b.bytes = 0, 0
		b.end(b.unbroken >= behindAfter)
	}
}
