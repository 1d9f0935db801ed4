package agent

import (
	"errors"
	"fmt"
	"os"
	"sync/atomic"

	"golang.org/x/sys/unix"
)

// A segment is a rank's shared memory, mapped into the agent. It stays mapped
// while its rank, an open step or the last committed step holds it, so that
// the library never touches an unmapped page, whenever the rank dies.
type segment struct {
	memory  []byte
	holders atomic.Int32
	used    int // how far operations have reached; owned by the rank's handling goroutine
}

// openSegment maps the memory file fd, which it borrows. The caller holds the segment.
func openSegment(fd int) (*segment, error) {
	// Touching a page of a file that has shrunk would kill the agent.
	if seals, err := unix.FcntlInt(uintptr(fd), unix.F_GET_SEALS, 0); err != nil || seals&unix.F_SEAL_SHRINK == 0 {
		return nil, errors.New("a segment must be a memfd sealed with F_SEAL_SHRINK")
	}
	var stat unix.Stat_t
	if err := unix.Fstat(fd, &stat); err != nil {
		return nil, fmt.Errorf("size of a segment: %w", err)
	}
	memory, err := unix.Mmap(fd, 0, int(stat.Size), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return nil, fmt.Errorf("map a segment of %d bytes: %w; raise the agent's limit on memory or address space (ulimit -v)", stat.Size, err)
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
		if err := unix.Munmap(s.memory); err != nil {
			panic("agent: unmapped a segment twice: " + err.Error())
		}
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

// populate makes pages resident without changing them. Kernels before 5.14
// refuse, which costs only time.
func populate(pages []byte) {
	populating <- struct{}{}
	defer func() { <-populating }()
	unix.Madvise(pages, unix.MADV_POPULATE_WRITE)
}

// populating bounds the threads that wait in the kernel for pages, below the number that package procs makes ahead.
var populating = make(chan struct{}, 16)
