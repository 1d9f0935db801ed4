package forward

import "sync"

const (
	// copyBuffer lets one read fill several chunks. Up to mostLarge directions of a process's
	// connections have one at a time, while they are busy. The others make do with smallBuffer.
	copyBuffer  = 256 << 10
	mostLarge   = 256
	smallBuffer = 16 << 10
)

var (
	largeBuffers = sync.Pool{New: func() any { return new([copyBuffer]byte) }}
	largeInUse   = make(chan struct{}, mostLarge)
)

// room is what one direction of a connection copies through.
type room struct {
	small []byte
	large *[copyBuffer]byte // nil unless it has borrowed one
}

func newRoom() *room { return &room{small: make([]byte, smallBuffer)} }

// grow returns a large buffer, or the small one if none is free.
func (r *room) grow() []byte {
	if r.large == nil {
		select {
		case largeInUse <- struct{}{}:
			r.large = largeBuffers.Get().(*[copyBuffer]byte)
		default:
			return r.small
		}
	}
	return r.large[:]
}

// shrink gives back any large buffer, and returns the small one.
func (r *room) shrink() []byte {
	if r.large != nil {
		largeBuffers.Put(r.large)
		r.large = nil
		<-largeInUse
	}
	return r.small
}
