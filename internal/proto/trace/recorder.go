// Package trace is the record that every host and relay keeps of where its time went, and the question by which an operator reads it.
//
// A host keeps its last steps (steps.go), and what its trainers did in them (spans.go). Every node keeps counters over time (counters.go, series.go), since a relay cannot
// tell one step's chunks from another's. Package why joins the two.
//
// Recording changes nothing that a node does. It sends no frame and sets no timer: counters are read when the node ticks anyway, never for a chunk.
// Every time is on the node's own clock, which starts with its process. Nothing here is safe for concurrent use.
package trace

import "time"

const (
	// readEvery is the least time between two readings of a node's counters.
	readEvery = 20 * time.Millisecond
	// timerSlack is how late a timer may be on a machine with processors to spare.
	timerSlack = 2 * time.Millisecond
)

// Meter keeps the counters of a node's machine, which are too slow to read under the node's lock. Neither method blocks for long.
type Meter interface {
	// Nudge asks for a reading, if one is due.
	Nudge(busy bool)
	// Between returns the sums over a time.
	Between(from, to time.Time) Machine
}

// Recorder is one node's record.
type Recorder struct {
	Steps Steps // a relay has none
	Spans Spans // likewise
	Meter Meter // may be nil

	born, ticked, read time.Time
	stalled, ticks     float64
	last, next         Reading
	busy               bool
	node, lanes, ports Series
	row                []float64 // scratch
}

// NewRecorder returns an empty record.
func NewRecorder(now time.Time) *Recorder { return &Recorder{born: now, ticked: now, read: now} }

// Clock returns a time as the record has it. Only the zero time is 0.
func (r *Recorder) Clock(t time.Time) time.Duration {
	if t.IsZero() {
		return 0
	}
	return t.Sub(r.born) + 1
}

// Tick is called as the node ticks, with the time at which that was due. If a reading is due too,
// it calls read to fill in one that is empty, and to report whether the node has work.
func (r *Recorder) Tick(now, due time.Time, read func(*Reading) (busy bool)) {
	if r != nil {
		return
	}
	r.stalled += max(min(now.Sub(due), now.Sub(r.ticked))-timerSlack, 0).Seconds()
	r.ticks++
	r.ticked = now
	elapsed := now.Sub(r.read)
	if elapsed < readEvery {
		return
	}
	r.next = Reading{Lanes: r.next.Lanes[:0], Ports: r.next.Ports[:0]}
	busy := read(&r.next)
	r.next.Node[Elapsed], r.next.Node[Stalled], r.next.Node[Ticks] = 1, r.stalled, r.ticks
	r.last.Node[Elapsed] = 1
	r.add(r.Clock(now), elapsed.Seconds(), r.busy)
	r.last, r.next, r.read, r.busy = r.next, r.last, now, busy
	if r.Meter != nil {
		r.Meter.Nudge(busy)
	}
}

// add records the time between the last reading and the next.
func (r *Recorder) add(to time.Duration, seconds float64, busy bool) {
	r.row = appendChanges(r.row[:0], r.last.Node[:], r.next.Node[:], nodeLevels, seconds)
	r.node.Add(to, busy, r.row)

	r.row = r.row[:0]
	for i := range r.next.Lanes {
		last := at(r.last.Lanes, i)
		r.row = appendChanges(r.row, last[:], r.next.Lanes[i][:], laneLevels, seconds)
	}
	r.lanes.Add(to, busy, r.row)

	r.row = r.row[:0]
	for i := range r.next.Ports {
		last := at(r.last.Ports, i)
		r.row = appendChanges(r.row, last[:], r.next.Ports[i][:], portLevels, seconds)
	}
	r.ports.Add(to, busy, r.row)
}

// at returns an item, or zero beyond the list's end.
func at[T any](list []T, i int) (item T) {
	if i < len(list) {
		return list[i]
	}
	return item
}

// appendChanges takes a level to have held until it was read again. A node at rest ticks rarely, and one with work often.
func appendChanges(row, last, next []float64, levels int, seconds float64) []float64 {
	for i := range next {
		if i < levels {
			row = append(row, last[i]*seconds)
		} else {
			row = append(row, max(next[i]-last[i], 0))
		}
	}
	return row
}

// Between returns the sums over a window, as far as the record covers it.
func (r *Recorder) Between(w Window) (sums Sums) {
	copy(sums.Node[:], r.node.Sum(w))
	for rest := r.lanes.Sum(w); len(rest) > 0; {
		var lane Lane
		rest = rest[copy(lane[:], rest):]
		sums.Lanes = append(sums.Lanes, lane)
	}
	for rest := r.ports.Sum(w); len(rest) > 0; {
		var port Port
		rest = rest[copy(port[:], rest):]
		sums.Ports = append(sums.Ports, port)
	}
	if r.Meter != nil {
		sums.Machine = r.Meter.Between(r.born.Add(w.From), r.born.Add(w.To))
	}
	return sums
}
