package agent

import (
	"os"
	"sync/atomic"
)

// A segment is a rank's shared memory, mapped into the agent. It stays mapped
// while its rank, an open step or the last committed step holds it, so that
// the library never touches an unmapped page, whenever the rank dies.
type segment struct {
	memory  []byte
	holders atomic.Int32
	used    int // how far operations have reached; owned by the rank's handling goroutine
}

// openSegment maps the memory file fd, which it borrows. The caller holds the
// segment.
func openSegment(fd int) (*segment, error) {
	memory, err := mapShared(fd)
	if err != nil {
		return nil, err
	}
	s := &segment{memory: memory}
	s.holders.Store(1)
	return s, nil
}

// untouched returns the pages of a valid span that no operation has used yet,
// and counts them as used. Clients fill a segment from its start.
func (s *segment) untouched(sp span) []byte {
	start, end := max(sp.Offset, s.used), sp.Offset+sp.Length
	if start >= end {
		return nil
	}
	s.used = end
	return s.memory[start&^(os.Getpagesize()-1) : end]
}

func (s *segment) release() {
	if s.holders.Add(-1) == 0 {
		unmap(s.memory)
	}
}

// holdings is a set of segments, each held once.
type holdings map[*segment]bool

func (h holdings) hold(s *segment) {
	if s != nil && !h[s] {
		h[s] = true
		s.holders.Add(1)
	}
}

func (h holdings) release() {
	for s := range h {
		s.release()
	}
	clear(h)
}
