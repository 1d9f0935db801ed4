package wan

// blockLen is large enough that the unusable end of a block, up to one frame,
// wastes little.
const blockLen = 1 << 20

// arena stores frames back to back in recycled blocks, so that frames are read
// in place and nothing is allocated for each. It grows to what the links hold,
// which their queues and delays bound. The zero value is ready for use by one
// goroutine.
type arena struct {
	current *block
	used    int
	free    []*block
}

type block struct {
	data []byte
	refs int // flights that use it, and one while it is current
}

// reserve sets blocks aside and touches them, since faulting memory in while
// links are busy makes deliveries late.
func (a *arena) reserve(bytes int) {
	const pageLen = 4096
	for ; bytes > 0; bytes -= blockLen {
		b := &block{data: make([]byte, blockLen)}
		for i := 0; i < blockLen; i += pageLen {
			b.data[i] = 1
		}
		a.free = append(a.free, b)
	}
}

// room returns space for one frame. The next call reuses it unless keep is called.
func (a *arena) room() []byte {
	if a.current == nil || blockLen-a.used < maxFrame {
		if a.current != nil {
			a.release(a.current)
		}
		if last := len(a.free) - 1; last >= 0 {
			a.current, a.free = a.free[last], a.free[:last]
		} else {
			a.current = &block{data: make([]byte, blockLen)}
		}
		a.current.refs, a.used = 1, 0
	}
	return a.current.data[a.used:][:maxFrame]
}

// keep claims the first n bytes of the last room.
func (a *arena) keep(n int) {
	const cacheLine = 64
	a.used += (n + cacheLine - 1) &^ (cacheLine - 1)
}

func (a *arena) release(b *block) {
	b.refs--
	if b.refs == 0 {
		a.free = append(a.free, b)
	}
}
