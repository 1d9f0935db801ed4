package braid

import (
	"errors"
	"slices"
	"sort"
	"unsafe"

	"github.com/braid-net/braid/internal/host/collective"
)

// loans records the memory that a step's operations have borrowed. Sites agree on
// whatever was read, so no later check would notice one operation writing another's
// buffer: the step would commit a wrong result, or abort with an input destroyed.
// The zero value is empty.
type loans struct {
	read, written extents
}

// check says what is wrong with giving these buffers to one more operation.
func (l *loans) check(dst, src []byte) error {
	out, in := extentOf(dst), extentOf(src)
	unfinished := func(e extent) bool { return !e.writer.Complete() }
	switch {
	case out.overlaps(in):
		return errors.New("dst overlaps src, so an abort could not leave src intact")
	case len(l.read.overlapping(out)) > 0:
		return errors.New("dst overlaps the src of an earlier operation of the step")
	case len(l.written.overlapping(out)) > 0:
		return errors.New("dst overlaps the dst of an earlier operation of the step")
	case slices.ContainsFunc(l.written.overlapping(in), unfinished):
		return errors.New("src overlaps the dst of an operation that has no result yet; wait for that first")
	}
	return nil
}

// add records the buffers of an operation, which have passed check.
func (l *loans) add(op *collective.Op, dst, src []byte) {
	for _, result := range l.written.overlapping(extentOf(src)) {
		result.writer.Observe()
	}
	out := extentOf(dst)
	out.writer = op
	l.written.add(out)
	l.read.add(extentOf(src))
}

// extent is a range of addresses. The step keeps its buffers alive, so none is used again while it is open.
type extent struct {
	start, end uintptr
	writer     *collective.Op // of a dst
}

func extentOf(b []byte) extent {
	start := uintptr(unsafe.Pointer(unsafe.SliceData(b)))
	return extent{start: start, end: start + uintptr(len(b))}
}

func (e extent) empty() bool { return e.start == e.end }

func (e extent) overlaps(other extent) bool { return max(e.start, other.start) < min(e.end, other.end) }

// extents are in order, and do not overlap. A step may have thousands.
type extents []extent

// find returns the bounds of those that overlap e, or where e would go.
func (all extents) find(e extent) (from, to int) {
	from = sort.Search(len(all), func(i int) bool { return all[i].end > e.start })
	to = from
	for to < len(all) && all[to].overlaps(e) {
		to++
	}
	return from, to
}

func (all extents) overlapping(e extent) extents {
	from, to := all.find(e)
	return all[from:to]
}

// add inserts e, merged with any that it overlaps.
func (all *extents) add(e extent) {
	if e.empty() {
		return
	}
	from, to := all.find(e)
	for _, other := range (*all)[from:to] {
		e.start, e.end = min(e.start, other.start), max(e.end, other.end)
	}
	*all = slices.Replace(*all, from, to, e)
}
