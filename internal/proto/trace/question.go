package trace

import (
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/wire"
)

// MaxWindows is how many one question may have. The largest answer then still fits a frame.
const MaxWindows = 16

// Question is what a watcher asks one node. With nothing in it, it asks only for the node's clock.
type Question struct {
	Number uint64 // for the answer to repeat
	Node   mesh.Subject

	List    bool     // its jobs
	Job     string   `wire:"exact"`
	Steps   []uint64 `most:"1"` // of that job
	Windows []Window `most:"16"`
	Spans   bool     // of that step
}

// Answer is a node's.
type Answer struct {
	Number uint64
	Node   mesh.Subject
	Life   int64         // differs from one process to the next
	Clock  time.Duration `wire:"exact"` // as it answered

	Jobs  []Job  `most:"128"`
	Steps []Step `most:"1"`  // those that are on record
	Sums  []Sums `most:"16"` // by window
	Spans []Span `most:"1536"`
}

// Frame encodes the question, for a route that ends at its node's site.
func (q Question) Frame(route []mesh.Site, turn uint8) *wire.Frame {
	return wire.Sealed(wire.Header{Kind: wire.KindTraceQuestion, Flags: wire.Urgent | wire.Turn(turn), Dest: q.Node.ID, Route: route}, q)
}

// Answer returns the answer to a question that came in f, addressed to go back the same way; nil if it is too large.
func (r *Recorder) Answer(now time.Time, f *wire.Frame, q Question, live []Live) *wire.Frame {
	a := Answer{Number: q.Number, Node: q.Node, Life: r.born.UnixNano(), Clock: r.Clock(now)}
	if q.List {
		a.Jobs = r.Steps.list(a.Clock, live)
	}
	for _, number := range q.Steps {
		a.Steps = append(a.Steps, r.Steps.find(q.Job, number, live)...)
	}
	for i := range a.Steps {
		a.Spans, a.Steps[i].ForSite = r.Spans.of(q.Job, &a.Steps[i])
	}
	if !q.Spans {
		a.Spans = nil
	}
	for _, w := range q.Windows {
		a.Sums = append(a.Sums, r.Between(w))
	}
	h := f.Back()
	h.Kind, h.Source, h.Flags = wire.KindTraceAnswer, q.Node.ID, h.Flags|wire.Urgent
	return wire.Sealed(h, a)
}
